# ebb-1: a kept loss block ended a new acceptance

**Found by** a test of the accepted loss from outside, on real processes. The author had seen it by reading.

**How it showed.** One member's backup was from between an earlier loss's block and its handover. Three members went on from there without the fourth. They made the lost handover again, and no new loss block. An undone order was paid again. When the fourth returned, the three exited with "forks the network's log".

**Cause.** Any loss block ended an acceptance, if the mark had a pledge in its epoch. The members pledge before the handover in some runs, and not in others.

**Fix.** A loss block ends no acceptance if two signs both say that it is older: its date is before the acceptance, and the signer had voted beyond its timestamp. The signer now notes the exact time of its first ordinary vote in each epoch, since its steps of a second hid the first two seconds after a loss block.

Either sign alone would leave one member of a bare quorum waiting: the date after one fast clock (wreck-2), and the signer's time after one damaged file, for good. "Voted for it" in place of "beyond it" needs no exact time, but would halt a member that repeats the command between the block and its handover.

**Left.** By reading, it still errs if the earlier loss was made under clocks that are ahead of the later acceptance, or if at most f signers have kept `signer.time`.

**Test.** `s14_a_kept_block_of_an_earlier_loss_ends_no_acceptance`, which holds the handover back until all have pledged, and `s14_the_time_of_an_epochs_first_vote_is_noted_however_small_its_step`.

**Cost.** One more write of 40 bytes in each epoch, without a sync.
