# returns-1: an old loss kept a wiped member from every handover

**Found by** a second attempt from outside to break the fixes of recoveries.

**How it showed.** Long after a recovery with `--without`, a wiped member whose archive could not give that epoch's handover took none from its peers.

**Cause.** The fix of [rescue-2](rescue-2-a-restore-to-an-earlier-epoch.md) stopped each chain at the epoch of the loss, which the archive still named. But only a chain that reaches the mark's handover is taken.

**Fix.** A chain goes on until it has reached that.

**Test.** `h11_a_loss_whose_epoch_has_ended_keeps_no_handover_out_that_the_mark_names`.

**Cost.** None.
