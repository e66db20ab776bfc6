# again-2: a told rejection was paid after an accepted loss (open in part)

**Found by** a test of the fixes from outside.

**How it showed.** With the outbox kept, `send` paid what `pay-file` had called rejected, and the other way round. So it was for rejections that `submit` or a connector's `GET` had told.

**Cause.** The fix of [paying-6](paying-6-a-loss-undoes-a-rejection.md) filed a rejection only where an outbox's own call told it, and each store of a folder looked only at itself.

**Fix.** The command's two stores heed each other's told rejections.

**Test.** `test_nor_does_pay_file_pay_what_its_folder_has_called_rejected`.

**Cost.** None.

**Still open,** for lack of time. `submit` has no outbox. The connector and `pay-file` answer from the debits without filing. The Python and Java outboxes do not read the database of `pay-file`. `test_nor_is_one_that_only_submit_has_told` is expected to fail.
The connector's 409 for an undone rejection also speaks of "other contents", and its `GET` says `expired`.
