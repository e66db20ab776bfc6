# drills-4: an archive with undone seals passed for complete

**Found by** drills of the operator's procedures from outside.

**How it showed.** A member that was left out returned on a backup from before the undone blocks, with its archive. It said `whole`, and stopped with 0. But `audit --archive` exited with 7, and a rebuild took no votes.

**Cause.** A seal beyond the member's own table was taken for one that it had yet to reach.

**Fix.** Within one log, a later cut has a later time. So a seal with a higher number and an earlier time than the member's newest cut is of another log. That is a lack (A6), and `/whole` says to move the archive away.
The validator deletes no seal itself, since they show which receipts are void. For the same reason the audit's verdict on that archive stands.

**Test.** `a6_an_archive_with_a_further_seal_of_an_undone_log_is_not_complete`.

**Cost.** None.
