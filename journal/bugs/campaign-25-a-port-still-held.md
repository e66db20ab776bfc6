# campaign-25: a test could not connect again from the port that it had just closed

**How it showed.** `a_stranger_who_sends_half_a_million_empty_transfers_shuts_nobody_out` failed once on overloaded cores. Its own `connect` gave "Cannot assign requested address", before the validator was asked anything.

**Cause.** The test resets a connection, and then connects from the same port. Other tests of that program start processes, and each holds a copy of every socket until it has begun to run.
Meanwhile the first connection has not ended. A small program gave the same error when a child held the socket, and never in 2,000 tries without one. We did not catch the child in the run that failed.

**Fix.** The test was wrong, and now waits until its own port is free. Any other error still fails it, and the validator has as long to answer as before.

**Review.** It is as strict. Only the test's own kernel gives that error, and only while the reset has not been sent, so the validator cannot cause the wait. The wait is bounded, and the test's assertions are unchanged.
