# restore-6: after `accept-loss`, followers stalled or skipped credits

**Found** by a test of clients after each recovery.

**How it showed.** Five credits were undone, and eight new ones paid. The wallet followers showed none of them, and the followers of the log only the last three.

**Cause.** A checkpoint was a height and a count, or a bare position. The ledger uses all of those again.

**Fix.** A wallet's checkpoint has its block's time. The follower has f+1 validators confirm that block before each delivery, and every 15 s. A follower of the log begins each stream with its last record, and compares it. Either ends with `Undone`, since only its caller can take back what it has booked.
A position or checkpoint that was saved without its block cannot be checked, but for a count that has fallen.

**Test.** `each_ends_when_the_log_has_gone_back_although_as_many_credits_have_come_since`, `test_a_follower_does_not_go_on_from_a_block_that_the_log_lacks` and Java's `FollowerTest`.

**Cost.** f+1 more signatures for each delivery of a wallet's follower, and one record for each stream of the log.
