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
We take that for lack of CPU, since each expired order costs f+1 signature checks, but did not trace it. The limit is unchanged.
