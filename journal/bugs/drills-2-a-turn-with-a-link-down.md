# drills-2: a turn was given although two members that stay could not reach each other

**Found by** drills of the operator's procedures from outside.

**How it showed.** With one link down among four, all were ready and whole. A third member was told "safe", and its stop ended all receipts.

**Cause.** A member said that it stays if it could take part, which it did only thanks to the asker's votes.

**Fix.** It says so only if it hears a quorum's votes without the asker's.

**What remains.** Where f is above 1, it may count a member that has a turn and has not stopped yet. That takes broken links and several turns within a minute. We have not reproduced it.

**Test.** `c10_no_turn_is_given_while_two_members_that_stay_cannot_reach_each_other`.

**Cost.** Maintenance waits until such a link is mended.
