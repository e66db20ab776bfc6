# clients-85: Java's watchdog did not end a call that had yet to connect

**How it showed.** In a review of [clients-83](clients-83-names-with-thousands-of-addresses.md), with a hosts file and listeners whose queues were full.

- A liar's name with 4,000 silent addresses kept a thread for 2 s each, which is two hours for each call. If a later address accepted, no watchdog was left to close that socket.
- A member's new URL with two silent addresses, or with no route, was not left for its former one (K4). A name with one address of each version of IP behind a firewall is such a URL.

**Cause.** The watchdog closes the socket of that moment, and the HTTP library then goes on to the next address. And "no connection" was a list of exceptions, which lacked these.

**Fix.** No socket is opened or kept for a call that has been cancelled. Whatever fails before an address has accepted counts as no connection.

**Test.** `aNameWhoseAddressesAreSilentIsLeftForAFormerUrl` fails without it, for 2 addresses and for 4,000. The late address and the missing route were tried by hand, before and after.

**Cost.** The SDK extends two classes of the HTTP library, with hooks that it marks as internal. The test would show if a new version stopped calling them.

**Review.** By hand, through a proxy: a wrong name and an untrusted certificate are refused, and the proxy sees no token. 1,000 calls to a dead proxy left no thread and no socket.
