# rescue-3: a restored member that starts before its signer forgets the loss (open in part)

**Found by** an attempt from outside to break the fixes of recoveries.

**How it shows.** In version 5, after `accept-loss --without`, a member is restored from before that, and starts a second before its signer. It takes the abandoned blocks, void receipts are given again, and payments stop.

**Cause.** A start took a signer that is away for one that knows of no loss.

**Fixed** for a restored data folder: before version 6, such a start reads the archive's copy. See `h11_a_restored_member_that_starts_before_its_signer_goes_by_its_archive`.

**Open** if the archive was restored too, or is away, and for [rescue-5](rescue-5-a-backup-from-before-the-drop.md)'s check. Nothing in reach then knows of the loss. We did not make every start wait for its signer, since that would bring [core-4](core-4-start-without-the-signer-serves-nobody.md) back for all networks before version 6.
The new epoch that the manual asks for ends the risk.

**Test.** `h11_a_restored_member_leaves_the_other_out_with_neither_its_signer_nor_its_archive`, which is expected to fail.
