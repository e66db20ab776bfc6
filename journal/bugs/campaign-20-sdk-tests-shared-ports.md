# campaign-20: two runs of the SDKs' tests could choose the same ports

**How it showed.** With six runs of Java tests and four of Python tests at once, one network in some hundreds did not start: "Address already in use".

**Cause.** Each test began at a random port, and `localnet` takes ports that are free when it looks. Its validators bind them later, and another network could come between. `scripts/test` runs these tests one at a time.

**Fix.** They claim a block of ports as the Rust tests do, by holding its first number for UDP. No assertion, limit or workload changed.

**Tests.** `test_no_other_test_can_claim_the_ports_of_a_running_network` in Python, and `LocalnetTest` in Java. Both fail without the fix. They check that the claim is held, and do not force the race.

**Review.** By reading, only the choice of the first port changed, and the blocks are aligned with those of the Rust tests. Unlike those, the SDKs' tests do not check that the TCP ports are free, so `localnet` may still step out of a block in which another program listens.
