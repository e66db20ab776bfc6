# clients-83, ports-39: every one of a host name's addresses was called

**How it showed.** By reading, in the review of [ports-36](ports-36-host-names-that-never-resolve.md). A liar's host name can have about 4,000 addresses.

- **clients-83.** The Python SDK gave each 2 s. If all are silent, one call keeps its thread for two hours. Every refresh adds one for each liar, a follower that has chosen the liar stands still, and the program cannot end meanwhile.
- **ports-39.** If all refuse at once, as those of loopback do, a validator's dialler makes 4,000 calls on the lane's own thread, several times a second for each liar. We did not measure what that does to the lane.

**Fix.** Only the first few addresses of each version of IP are called: 4 in Python, and 8 by the links. The Rust SDK divides one timeout among the addresses, which we have only read. Java had the fault too: [clients-85](clients-85-java-and-silent-addresses.md).

**Tests.** `test_a_name_with_thousands_of_silent_addresses_keeps_no_thread_for_hours` and `only_the_first_few_addresses_of_each_version_are_called` fail without it. The planted bug is `every-address-is-called`.

**Cost.** A member whose name has more dead addresses than that, before its first live one, is not reached in that attempt. The system's resolver still reads and sorts the whole list, on a thread for lookups.

**Review.** By reading: Python's class for TLS inherits only the new way to connect, the SDK uses no proxy, and the error is one that leads to the former URLs.
