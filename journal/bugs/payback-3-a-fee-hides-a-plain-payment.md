# payback-3: a fee hid the plain payment after it

**Found by** a test of the fix of [repay-9](repay-9-a-rejection-hides-a-plain-payment.md).

**How it showed.** A key was rejected. Without an outbox, a fee and then the payment were sent under it. The connector and `pay-file` still said `rejected`.

**Cause.** The database kept only the first plain transfer.

**Fix.** It notes whether there are more, and an order that the first has not paid is then a conflict. To keep all would have no bound.

**Test.** The key `TWO` in `beside_such_a_payment_an_order_is_answered_by_its_contents`.

**Cost.** After two fees, the repeat of a rejected order gets 409. An older copy that goes on running on the same PostgreSQL notes no plain transfers (payback-4), which is one more reason to upgrade all together.

**Still open** for `send` and the SDKs' outboxes, which give the rejected order's receipt again. Their folder keeps one debit for each reference, in a format that three SDKs share.
We had no time to try that change. `send_too_notices_such_a_payment_after_its_rejection` is marked.

**Closed by [books](../the-outbox-on-books.md).** A plain payment is an entry, and a key's first paid entry answers for it. So the repeat gets that receipt, or a conflict if a fee came first, and never the rejection.
The test is the scenario "a rejection does not hide a plain payment" in `sdk/once.json`, which every program runs.
