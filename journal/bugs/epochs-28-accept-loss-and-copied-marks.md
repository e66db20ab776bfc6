# epochs-28: `accept-loss` ignored what a copied mark knew, and spoiled the ceremony's mark

**How it showed.** In the review of [epochs-26](epochs-26-restored-marks.md), and then on real nodes.

- A validator moved to a new machine with its mark, and had an old or empty folder. `accept-loss` let it sign in an epoch that the mark had left. Before S10 that was refused.
- An `accept-loss` that was refused still turned the ceremony's mark into a lost one. A founder alone in its network could then not sign.

**Cause.** Opening a copy erased it, and opening always wrote.

**Fix.** A copy keeps what it says, and is flagged. It counts as lost for signing, but `accept-loss` heeds its epoch. Opening writes no slot: only a start does.

**Tests.** `s10_a_copied_mark_still_keeps_an_ended_epoch_from_being_revived`, and `s10_a_loss_that_is_not_accepted_leaves_the_mark_of_the_ceremony_as_it_was`. The planted bug is `copy-hides-its-epoch`.

**Cost.** The mark's format has changed. `a_slot_keeps_its_format` now pins it, and the test of the stored sample requires that its mark can be read.

**Review,** by reading only. A copy stays flagged through starts, stops and turns, and only a new mark clears that. Nothing was found.
