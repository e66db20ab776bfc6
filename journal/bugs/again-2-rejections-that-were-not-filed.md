# again-2: a told rejection was paid after an accepted loss

**Found by** a test of the fixes from outside.

**How it showed.** With the outbox kept, `send` paid what `pay-file` had called rejected, and the other way round. So it was for rejections that `submit` or a connector's `GET` had told.

**Cause.** The fix of [paying-6](paying-6-a-loss-undoes-a-rejection.md) filed a rejection only where an outbox's own call told it, and each store of a folder looked only at itself.

**Fix.** One function files a told rejection, in every store of a folder, so the Python and Java outboxes see those of `pay-file`. The connector and `pay-file` call it for each rejection that they take from the debits.
`submit` and `receipt get` take `--outbox`, and call it if that very order is the folder's latest. A stranger's transfer leaves no file, and an old rejection cannot cover a later payment.

The connector's 409, its `GET` and the results of `pay-file` now say that a loss has undone the rejection. They spoke of "other contents" and "expired".

**Tests.** `test_an_undone_rejection_that_only_submit_a_look_up_or_pay_file_told_is_not_paid`, through all three outboxes, `test_nor_does_pay_file_pay_what_its_folder_has_called_rejected`, and `a_rejection_that_a_copy_has_only_looked_up_outlasts_a_loss`.

**Cost.** Two synced files for each row that `pay-file` calls rejected, also in a dry run. 3,000 such rows took 3.0 to 5.1 s, where they took 1.3 s. A `GET` of a rejection writes once.

**Still open** if the teller cannot write to the outbox: `curl`, a bare client, another machine, an earlier release, or `submit` with another folder. `submit` and `receipt get` only warn of a folder that they cannot write, since it may be another user's.
No outbox can mend that. After the loss, it and the ledger are the same whether the order was rejected, applied or never sent. In the last two cases the repeat must be paid.
`test_nor_is_one_that_a_program_without_the_outbox_has_told` is marked.

**Closed by [books](../the-outbox-on-books.md).** Each rejection or cancellation that is told goes into one file, and after a loss a note uses its key up again. So the answer now outlasts the folder too, which it did not before.
A rejection that no folder has is an assumption in [the promises](../../docs/spec/promises.md#p3-at-most-once). `each_no_that_was_told_outlasts_a_loss_and_then_its_folder` asserts both sides.
