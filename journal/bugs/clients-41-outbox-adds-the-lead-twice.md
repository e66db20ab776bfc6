# clients-41: an outbox could store and sign a deadline that was a year away

**How it showed.** In the review of [outages-1](outages-1-blocks-dated-in-the-future.md), in all three SDKs. An outbox takes an order's lifetime as its deadline less the present, and dates each attempt anew.
If the order was dated by a ledger that is a year ahead, and the outbox's client learns of that between the two steps, the lead is added twice.
An order from a clock that has since come right does the same harm: the reference is held for a year, and the signed payment can take effect then.

**Cause.** Nothing limited the lifetime.

**Fix.** It is at most `max_deadline_ahead_ms`. An earlier deadline never permits more than the caller asked for.

**Tests.** `k7_an_outbox_stores_no_deadline_that_is_further_off_than_the_network_allows`, and one like it in Python and Java. They give the outbox such an order, and do not stage the race.

**Cost.** An outbox now pays an order whose deadline is too far, where it was refused before.

**Review.** With the ledger an hour ahead, Python, Java and the command raced for 20 references in one folder, with deadlines from 5 s past to a year away. Signers that had failed sent their copies later.
Each reference was paid once, and none of the first stored orders changed. The limit only dates a new order, and a stored one still gives way only to a signed expiry.
