# operator-2: the audit calls a destroyed history sound, after a missed handover

**Found by** a test of the operator's tools from outside.

**How it showed.** A member missed the upgrade's handover, caught up, and served 236 blocks. Stopped, its audit said "sound up to block 19". It said the same with every new chunk and segment overwritten.
Once step 5 had deleted the old segments, the good history failed instead.

**Cause.** Such a member runs in `data/upgrade` until a later start. The audit chose by `data/identity` alone, which is still old.

**Fix.** `history_to_audit` takes the conversion once that reaches the end of the old protocol, and does not open the old files then. Before that it takes the old files.
If the conversion cannot be opened, or knows of a block that the old files lack, the audit is incomplete. So damage to the new files never leads back to the old ones.
To audit both was rejected: after a gap, or after step 5, the old files are rightly incomplete.

**Test.** `upgrade_verdicts::the_audit_of_a_member_that_missed_the_handover_reads_the_files_on_which_it_has_run`.

**Cost.** A folder cannot be audited while `tidewater upgrade` runs in it.
