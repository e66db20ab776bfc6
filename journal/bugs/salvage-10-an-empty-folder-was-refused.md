# salvage-10: an empty folder was refused

**Found by** a test of recovery from outside, on real processes.

**How it showed.** A member accepted a loss, and was then left out. It returned with an empty folder and `trusted_handovers`, and each start refused that folder.

**Cause.** H12 refused any folder without the record of the loss that knew a later handover.

**Fix.** A folder that knows the loss block's handover is judged by H10 alone.

**Test.** `h12_an_empty_folder_that_knows_the_handover_of_the_loss_starts`.

**Cost.** None.
