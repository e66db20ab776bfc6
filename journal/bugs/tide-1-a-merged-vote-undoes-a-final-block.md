# tide-1: a merged vote undoes a final block

**Found by** a test of the accepted loss from outside, on real processes. Our own fix of [ebb-3](ebb-3-a-replaced-block-pays-an-expired-order.md) caused it. No release has it.

**How it shows.** A network has had 64 epochs with an election each. One member gives a receipt and loses power, so that its votes are synced and the commit is not. The others elect a leader, go on, go back to backups, and accept the loss. The loss block undoes that receipt's block, although the first member holds it.

**Cause.** A signer kept 64 votes in elections. Beyond that it merged the first two of one epoch into one that passed over more. Single votes of ended epochs were never dropped, so the present epoch had one merged vote, and that passed over every earlier block.

**The same mistake elsewhere.** S15 took a *sign* that a block was replaced for a proof. Reading it again showed two more ways to undo a final block:

- f+1 members vote for a candidate that leaves the block out, and that election fails. The next returns to the block, and commits its child. The model had only checked blocks with a commit of their own.
- Had we mended that by letting a later vote cancel an earlier one, a restored signer would have kept only the earlier.

**Fix (S15).** The rule now needs a proof. A signer notes an election only when it also signs a commit vote in that round. A quorum must have noted the same round. Nothing is merged: the oldest note is dropped. So whatever a signer forgets, the loss block can only keep more. [The design](../what-the-signers-remember.md#a-sign-is-not-a-proof) has the options.

**Tests.** `s15_no_final_block_is_passed_over_however_many_epochs_and_elections_there_were`, `s15_an_election_that_has_failed_passes_over_nothing`, `s15_a_certified_block_is_undone_only_if_a_quorum_has_passed_over_it_in_one_round`, and the model's property "no quorum passes over what a final block extends".

[Kept commits](../commits-that-the-signers-keep.md) have since replaced that rule and its tests. `s15_after_any_faults_the_loss_block_goes_on_from_the_lost_log` now checks that no final block is undone.

**Cost,** until then. More of ebb-3 is open again. A replaced block is executed if one signer of the quorum lies or has forgotten, if the election that replaced it committed nothing, or if 64 more have followed.
