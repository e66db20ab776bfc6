# epochs-65: in Python and Java, the comparison waited for the client's next call

**How it showed.** In review of [epochs-61](epochs-61-a-handover-between-refreshes.md). A submission that ended with a receipt of a forged epoch did not replace the committee, so nobody was asked.
A program that paid once and ended kept the forged chain in its file. One that went on much later asked keys that had retired long before.

**Fix.** A client replaces its committee as soon as it has fetched handovers. In Rust, submissions and reads with failover already did.

**Tests.** `the_comparison_does_not_wait_for_the_clients_next_call` in both SDKs failed before.

**What remains** is [epochs-9](epochs-9-retired-keys.md): nobody waits for the answers, so a client that is closed at once may not hear them.
