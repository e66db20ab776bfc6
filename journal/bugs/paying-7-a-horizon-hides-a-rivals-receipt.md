# paying-7: a folder with a horizon paid what it had called paid

**Found by** a reading of the outboxes from outside.

**How it showed.** It had answered with another outbox's receipt. After the horizon, it paid the reference.

**Cause.** Such an answer left only an unsent order in the folder.

**Fix.** With a horizon, the transfer that has paid is filed as the next attempt.

**Test.** `test_a_horizon_does_not_hide_a_rivals_receipt_that_the_folder_has_given`.

**Cost.** One more sync for each such answer.
