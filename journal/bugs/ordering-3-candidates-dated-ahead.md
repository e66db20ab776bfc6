# ordering-3: batches that were dated ahead hid the honest candidates from a slow clock

**How it showed.** With `post-date` and one honest clock 0.95 s behind, 7 of 8 seeds with 31 validators broke P6.

**Cause.** A candidate was dated ahead so that it could hold batches about to come into force. A validator whose clock was behind passed it over, and voted for another.

**Fix.** A candidate is dated by its proposer's clock, or 1 µs after its parent. A lying leader can date the parent ahead, so a candidate with that earliest date is never too far
ahead: a quorum has accepted the parent's. That needs no waiting, and so no bound on the wait. A winner owes only those certificates that were in force on the slowest clock.
Ordinary blocks are still dated ahead, so a voter that waits for its own clock, while f+1 have voted, gives the leader that much longer.

**Tests.** `l5_a_batch_that_is_dated_ahead_does_not_hide_candidates_from_a_slow_clock`, `l5_a_parent_that_is_dated_ahead_does_not_hide_candidates_from_a_slow_clock`, `l4_a_slow_clock_does_not_blame_the_leader_for_dating_blocks_ahead`, and `leaders-post-date` with 16 validators.
All failed before. With 31 validators the longest gap fell from 22.5 to 2.3 s.

**Cost.** A batch from a fast clock may miss the candidate, and wait for the winner's next block. The first winner of a recovery seldom owes anything.
