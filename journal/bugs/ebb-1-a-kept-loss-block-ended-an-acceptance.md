# ebb-1: a kept loss block ended a new acceptance

**Found by** a test of the accepted loss from outside, on real processes. The author had seen it by reading.

**How it showed.** One member's backup was from between an earlier loss's block and its handover. Three members went on from there without the fourth. They made the lost handover again, and no new loss block. An undone order was paid again. When the fourth returned, the three exited with "forks the network's log".

**Cause.** Any loss block ended an acceptance, if the mark had a pledge in its epoch. The members pledge before the handover in some runs, and not in others.

**First fix.** A loss block ended no acceptance if it was dated before that, and the signer had voted beyond it. That still erred if the earlier loss was made under fast clocks, or at most f signers had kept `signer.time`.

**Fix (S16).** No time decides. A loss block ends an acceptance only if no member had one of that epoch when this member's roll call ended. The data folder notes that. [The design](../what-the-signers-remember.md) has the options.

**Tests.** `s14_a_kept_block_of_an_earlier_loss_ends_no_acceptance`, `s16_a_kept_block_ends_no_acceptance_although_the_signers_have_lost_its_time`, and ordering's `s16_a_loss_block_that_was_kept_ends_no_later_acceptance_whatever_the_clocks_and_signers_say`.

**Cost.** One small file in each epoch of a recovery. If more than f members crash between their roll call and that file, a second loss block follows.
