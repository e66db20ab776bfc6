# unloss-2: a signer's damaged record passed for no loss

**Found by** an attempt from outside to break the fixes of recoveries.

**How it showed.** In version 5, a member was restored from before a loss, and its `signer.left-out` was zeroed. It took the abandoned blocks, and the network stood still, although its archive had a sound copy.
And a backup with undone blocks gave their receipts for as long as its signer was away.

**Cause.** The signer read a damaged file as none. And H12's silence did not reach look-ups.

**Fix.** The signer answers that its record is damaged. The start then goes by the archive's copy, as it does again when the signer is away. During H12's silence, peers count as silent for H11, so the member says "behind".

If the archive is restored as well, no copy is left. Such a member gave void receipts, since its signer's refusal passed for that of an earlier release. Before version 6, it now does not start.

**The second fix.** If the restored folder had the record of an *earlier* loss, the start went by that. Nothing on the machine tells it from the folder of a member that has accepted only one.
We expected [G18](../old-versions-only-upgrade.md) to end this, and it did not: the old program may have accepted both losses. So below version 6, every start with a damaged record is refused now.
We had rejected that, since it stops a member with a current folder, and a loss often leaves a bare quorum. But such a network takes no payments now anyway, and an operator who is sure of the folder deletes the record.

**Tests.** `h12_undone_blocks_stay_out_although_only_an_earlier_loss_has_a_record`, `h12_a_current_folder_starts_once_the_signers_damaged_record_is_deleted`, `h12_a_backup_gives_no_void_receipts_if_its_signer_is_away_or_has_a_damaged_record`, and `h12_undone_blocks_stay_out_although_every_record_of_the_loss_is_gone`.

**Cost.** Before version 6, a start without its signer reads one object. The signer has one more kind of reply.
While H12's silence lasts, as when more than f start without their signers, old receipts get "behind" too, even if there was no loss.
