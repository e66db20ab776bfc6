# sdks-6: the repeat of one order never paid

**Found** by a test of the SDKs and the paying commands from outside.

**How it showed.** After an outage of 70 s, the READMEs' line `outbox.submit(order, …)` gave `Expired` for ever.

**Cause.** Each attempt lives as long as the caller's order has left, which was nothing.

**Fix.** A client remembers the last 262,144 deadlines that it chose itself. An order with one of those gets the default life again. To renew every late order would be simpler, but would pay after a cut-off that its caller chose. An order has no field that could tell the two apart.

**Tests.** `test_a_default_deadline_that_has_passed_is_renewed…` in `test_references.py`, and `renewals` in the command's tests.

**Cost.** Up to a few MB in a client that makes many orders.
