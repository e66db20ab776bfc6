# unloss-2: a signer's damaged record passed for no loss

**Found by** an attempt from outside to break the fixes of recoveries.

**How it showed.** In version 5, a member was restored from before a loss, and its `signer.left-out` was zeroed. It took the abandoned blocks, and the network stood still, although its archive had a sound copy.
And a backup with undone blocks gave their receipts for as long as its signer was away.

**Cause.** The signer read a damaged file as none. And H12's silence did not reach look-ups.

**Fix.** The signer refuses to answer, and says why in its log. The start then goes by the archive's copy, as it does again when the signer is away. During H12's silence, peers count as silent for H11, so the member says "behind".

If the archive is restored as well, every copy of the record is gone. That member has a damaged signer, and counts among the f. **This stays open,** and `h12_undone_blocks_stay_out_although_every_record_of_the_loss_is_gone` is marked. It shows only that such a folder starts.

**Test.** `h12_nor_does_one_give_void_receipts_if_its_signer_is_away_or_has_a_damaged_record`.

**Cost.** Before version 6, a start without its signer reads one object. With a damaged record, each start takes 1.5 s longer.
While H12's silence lasts, as when more than f start without their signers, old receipts get "behind" too, even if there was no loss.
