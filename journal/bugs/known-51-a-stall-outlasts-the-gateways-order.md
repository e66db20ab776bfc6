# known-51: the gateway's tests failed if a stall outlasted an order

**Found by** a review of the gateway.

**How it showed.** An order lives for 15 s. If the machine stalled for longer, a sound transaction got `PDNG`, where a test expects `ACSC`.

**Cause.** The gateway left an expired order to the next run.

**Fix.** Once an order, a veto or a return is proven expired, the same run makes it once more. No test's timing was changed.

**Test.** `TimesTest.anOrderThatAStallHasOutlastedIsMadeAnew`. The gateway's tests, but for the bulk ones, also passed in one run whose process was stopped four times for 18 s.

**Cost.** Under overload a run can take twice as long. Two stalls that hit one transaction still give `PDNG`.

We later stopped 17 of the tests together with their validators, five times for 18 s. One failed, since returns gave up on their statement at the first timeout. They now wait as long as payments do. That has no test of its own.
