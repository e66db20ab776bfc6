# dial-2: a cut-off was overrun after a restart

**Found by** a test of the fix for [witness-1](witness-1-an-order-was-paid-after-its-cut-off.md), from outside.

**How it showed.** The validators' clocks were an hour ahead. They were stopped, set right, and started 20 s later. A running client then signed an order with a cut-off in 3 s, which was paid after 12 s.

**Cause.** The client added half of the time since its last reading to the ledger's signed time. The ledger had not counted that outage.

**Fix.** In all three SDKs, `deadline_at` reads the time afresh while the ledger seems ahead, and adds no guess to it. The signed time can only be too early, and such an order only expires.

**Test.** `k7_an_outage_adds_nothing_to_a_cut_off`, and the tests of `deadline_at` in Python and Java.

**What stays.** An order that was signed before that very outage is still paid late, by up to the outage's length. The ledger cannot measure an outage in which its clocks were changed. This is read from the code, and is among the known issues.

**Cost.** One confirmed read in 2 s while the ledger is ahead.
