# ebb-3: a replaced block pays an expired order

**Found by** a test of the accepted loss from outside, on real processes. The author had seen it by reading.

**How it shows.** All crash when only one member has a quorum's votes for a block. The other three start, replace that block, and `submit` calls its orders expired. They then go back to backups from before that, and accept the loss. The network goes on from the first member, and pays those orders. No clock is wrong.

**Cause.** The loss block extends the highest certified block, and so commits it.

**Two fixes that fell short.** Signers noted their votes in elections. With f+1 notes that [lost data](tide-1-a-merged-vote-undoes-a-final-block.md). With a quorum's it failed in plain cases, above all with `--without`.

**Fix (S15).** Each signer keeps the commit that ended each election. That is a proof, so any one signer keeps a replaced block from running. [The design](../commits-that-the-signers-keep.md) has the options.

**Left, and no fix is possible:** no member that takes part has that commit. Take four members, where only A has the QC of block X, and all have a backup of that moment.

1. B, C and D go on without X, and call its order expired.
2. B, C and D get that QC just after the backup. They commit X, and give its receipt.

All then go back to the backups, and the signers of B, C and D are lost, or only knew their votes' ranks, like those of [an earlier release](tide-4-older-signers-kept-no-elections.md). Every file that is left is the same in both histories. To run X pays an expired order in the first. To drop it voids, in the second, a receipt whose batch three members still hold. We run it.
The marked test is `s15_a_replaced_block_pays_nothing_although_the_signers_have_lost_their_votes`.

A signer also lacks the commit if it was away just then, or has had 4,096 later ones.

**Tests.** Ordering's `landmarks.rs`, which has a member left out, an election that commits nothing, a restart, a QC that a liar shows late, forged commits and random faults. On whole nodes, `s14_a_kept_block_that_the_lost_ones_had_replaced_pays_nothing` and `s15_a_replaced_block_pays_nothing_if_one_signer_is_left_and_a_member_is_left_out`. Those repeat their set-up only by what a client is told. The model again checks that no later candidate passes over a final block.

**Cost.** See the design.
