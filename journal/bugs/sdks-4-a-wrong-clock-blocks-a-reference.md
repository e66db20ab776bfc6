# sdks-4: a clock that was ahead blocked a reference for as long

**Found** by a test of the SDKs and the paying commands from outside.

**How it showed.** After one run with a clock a year ahead, every repeat with the true clock said "not known yet".

**Cause.** The order was dated and stored before any signed time of the ledger was looked at.

**Fix.** The debits are read first, which shows the ledger's time, and the order is dated after that. This also removed the rule that renewed an order after a slow reading. An order that is already stored with a deadline over 15 minutes too late gives way: no reading can have served it, so nobody has signed it.

**Tests.** `test_an_order_that_a_wrong_clock_dated…` in `test_references.py`, through all three outboxes, and `test_a_clock_that_is_ahead_stores_no_order`.
`a_reference_is_paid_once_by_rivals_and_after_a_kill` waited for an order to be stored while all validators were paused. It now lets them run until one is stored, and pauses them again for the kill.

**Cost.** One more look at the storage for each new reading.
