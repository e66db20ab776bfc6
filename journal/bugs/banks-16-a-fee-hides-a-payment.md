# banks-16: a later debit under a reference hid its payment

**Found** by a test of banks' own uses from outside.

**How it showed.** A fee was sent under a paid UETR, without an outbox. The repeat of the payment was then a conflict, and `RJCT AM05` at the gateway.

**Cause.** An outbox kept the latest debit under each reference.

**Fix.** It keeps the one that an outbox made, of which there is at most one, or else the earliest. To keep all would cost a look-up for each, and a wallet may give millions of plain transfers one reference.

**Tests.** `test_other_debits_under_a_reference_do_not_hide_its_payment` in `test_references.py`, through all three outboxes.

**Cost.** None.
