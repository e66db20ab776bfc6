# ordering-1: one lying leader stopped all transfers, while empty blocks kept committing

**How it showed.** With the `decoy` attack, seven validators gave no receipt for 77 s, until the run ended. With `full-decoy` there was none for as long as the attack lasted.

**Cause.** A leader earned credit for any block that a validator voted for. Its certificates stopped waiting, and a full block excused the others. If the block was
then dropped, the time began again. And closing a round made everyone forget all complaints, the votes that were not final, and how long block time had stood still.

**Fix.** Credit holds only if the block becomes final. An honest leader never drops its own block. So when a block leaves the branch and no election replaced it, the validator
counts every certificate as overdue for 5 s, and announces one with each complaint. Complaints and the times of votes are now forgotten only at an election.

**Tests.** `l4_a_leader_gets_no_time_for_a_block_that_it_drops`, `l4_a_leader_cannot_outrun_complaints_by_closing_rounds`, the two `l4_closing_rounds_does_not_excuse_*`,
and the situations `leaders-decoy` and `leaders-full-decoy`. All failed before. With 31 validators the longest gaps fell from 74 and 13 s to 1.2 and 0.8 s.

**Cost.** An honest successor inherits the complaints against its predecessor, for about a second.

**Later.** The rule took a losing candidate for a decoy: [ordering-9](ordering-9-loser-taken-for-a-decoy.md).

**What we did not do.** Keeping each certificate's time when its block leaves is not enough: a liar can swap one decoy for the next in a single step, so that nothing is ever seen waiting.
Excusing only on a commit would give an honest leader with a backlog four message delays where it has 750 ms. We rejected both by reading.

**What went wrong on the way.** On very slow machines a leader that answered no pings was taken for dead while it waited for the QC of its closing block.
`l4_a_slow_leader_whose_pongs_are_lost_is_not_taken_for_gone` showed it. Such a leader has nothing more to do, so that shortcut no longer applies to it.
