# warden-9: a new machine silences its member's present validator

**Found by** a test of recovery from outside.

**How it showed.** A member was moving to a new machine with new keys, and kept its signer. The mark was lost meanwhile. The present validator then said that its data folder was behind its mark, and did not vote until the next handover. With f others down, that cannot come.

**Cause.** Both machines share one mark. The guest ends the loss first, with a mark for the next epoch (S9), so the member's epoch counts as ended.

**Open.** We have not tried a fix. A guest could write no mark while its signer also has a key of the present committee. `--new-signer` gives the new machine a mark of its own.

**Test.** `s9_a_guests_entry_does_not_end_the_epoch_of_a_member_with_the_same_signer`, which is marked. It shows the cause in the mark alone, so a fix outside the mark must replace it.
