# known-51: the gateway's tests failed if a stall outlasted an order

**Found by** a review of the gateway.

**How it showed.** An order lives for 15 s. If the machine stalled for longer, a sound transaction got `PDNG`, where a test expects `ACSC`.

**Cause.** The gateway left an expired order to the next run.

**Fix.** Once an order, a veto or a return is proven expired, the same run makes it once more. No test's timing was changed.

**Test.** `TimesTest.anOrderThatAStallHasOutlastedIsMadeAnew`. The gateway's tests, but for the bulk ones, also passed in one run whose process was stopped four times for 18 s.

**Cost.** Under overload a run can take twice as long. Two stalls that hit one transaction still give `PDNG`.

We later stopped 17 of the tests together with their validators, five times for 18 s. One failed, since returns gave up on their statement at the first timeout. They now wait as long as payments do. That has no test of its own.

We then ran all Java and Python tests together on three cores, beside up to eleven other networks. No order's expiry failed a test.
Python's 287 and the Java client's passed, and 90 of the gateway's 91. One case of `eachOfThousandsIsPaidOnceAcrossKillsALostOutboxAndSeveralCopies` passed its limit of five minutes while its three copies ran.
With its validators on one shared core, that case timed out again, and the other passed in 276 s. In each of six thread dumps, over 100 threads were waiting for a look-up, with over 400 questions queued.
The JVM used three quarters of the core. So the look-ups of 3,000 repeats by three copies lack CPU, and we saw no deadlock. The limit is unchanged.
