# keeper-2: a lost mark brought an old loss back

**Found by** drills of the operator's procedures from outside.

**How it showed.** Epochs after an accepted loss, a member with a newer folder lost its mark. Its start called the folder a backup with undone blocks.

**Cause.** The signer only hid its record while the mark was in a later epoch. A missing mark is in epoch 0.

**Fix (H12).** The signer removes the record once a mark of a later epoch is synced, and at a start. If its keys have served several networks, that waits until each mark is beyond it, since the record names none.

**Test.** `h12_a_lost_mark_does_not_bring_back_a_loss_whose_epoch_has_ended`.

**Cost.** None.
