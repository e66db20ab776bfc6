# ebb-3: a replaced block pays an expired order

**Found by** a test of the accepted loss from outside, on real processes. The author had seen it by reading.

**How it shows.** All crash when only one member has a quorum's votes for a block. The other three start, replace that block, and `submit` calls its orders expired. They then go back to backups from before that, and accept the loss. The network goes on from the first member, and pays those orders. No clock is wrong.

**Cause.** The loss block extends the highest certified block, and so commits it.

**Fix (S15).** The kept folders are the same in two histories. In one the block became final and has receipts, and in the other it was replaced. Only the signers know which it was. Each now keeps its votes in elections, beside the time of its last vote, and a member that accepts a loss shows them. The loss block leaves out a block that a quorum has passed over in one round. At first f+1 votes were enough, and that [lost data](tide-1-a-merged-vote-undoes-a-final-block.md). [The design](../what-the-signers-remember.md) has the options.

**Left, and no fix is possible.** If those signers are lost too, all that remains is the same in both histories. To execute the block pays an expired order in one. To drop it voids, in the other, a receipt whose block a member still holds. We execute it.

**Also left.** We execute it too if a signer of that quorum lies, if the election that replaced it committed nothing, or if 64 more have followed. The last two could be narrowed by a longer memory.
The marked test is `s15_a_replaced_block_pays_nothing_although_the_signers_have_lost_their_votes`.

**Tests.** `s14_a_kept_block_that_the_lost_ones_had_replaced_pays_nothing`, `s15_a_certified_block_is_undone_only_if_a_quorum_has_passed_over_it_in_one_round`, the signer's `s15_the_trail_outlasts_the_mark_and_fits_a_record_however_many_elections_there_were`, and two properties of the model.

**Cost.** `signer.time` grows to 2.4 kB at most, and is written in each election too, without a sync. A pong after a loss grows by as much.

**A later reading of the proof,** not tried on real processes, names three more ways in which it falls short with no liar and no lost file:

- A member of the replacing quorum is left out with `--without`. That is the likeliest, since losses come with dead members, and the earlier rule of f+1 handled it.
- A signer restarts between its vote and its commit vote, since it keeps the first only in memory.
- A member sends a commit vote without having voted for the candidate.

That reader also found two checks weaker than they were. The node's test repeats its set-up by the signers' own trails, so it would hide a signer that only now and then fails to note an election. And the model no longer says that no later candidate passes over a final block.
