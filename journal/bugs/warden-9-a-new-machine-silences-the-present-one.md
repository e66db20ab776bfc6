# warden-9: a new machine silences its member's present validator

**Found by** a test of recovery from outside.

**How it showed.** A member was moving to a new machine with new keys, and kept its signer. The mark was lost meanwhile. The present validator then said that its data folder was behind its mark, and did not vote until the next handover. With f others down, that cannot come.

**Cause.** Both machines share one mark. The guest ends the loss first, with a mark for the next epoch (S9), so the member's epoch counts as ended.

**Fix (S9).** A signer with more than one voting key keeps the guest's mark apart, and shows it to the guest alone. It holds until the present validator has replaced the lost mark, or any key enters the next epoch.

We first meant to let a guest write no mark while its signer has a key of the present committee. But if the old machine is dead, nobody would ever replace the mark, and the move could not end.

**Test.** The signer's `s9_a_guests_entry_does_not_end_the_epoch_of_a_member_with_the_same_signer`, with and without the member's return. It replaces the marked test of the mark alone.

**Cost.** That mark is only in memory. After a restart of the signer the guest polls again. If the handover has come meanwhile, it is a member with a lost mark (S8).
