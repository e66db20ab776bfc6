# rescue-3: a restored member that started before its signer forgot the loss

**Found by** an attempt from outside to break the fixes of recoveries.

**How it showed.** In version 5, after `accept-loss --without`, a member was restored from before that, and started a second before its signer. It took the abandoned blocks, void receipts were given again, and payments stopped.
A backup from before `--drop-incomplete` passed [rescue-5](rescue-5-a-backup-from-before-the-drop.md)'s check in the same way.

**Cause.** A start took a signer that is away for one that knows of no loss, and never asked again.

**Fix (H12).** The validator asks as soon as the signer is back, before it uses the mark, and restarts if there is news. Before version 6 it exchanges nothing with its peers until then.
That alone would bring [core-4](core-4-start-without-the-signer-serves-nobody.md) back, so it also asks them. If a quorum of the others has accepted no loss in this epoch, it follows the log as before.

Our first fix read the archive's copy. That failed if the archive was restored too. We deleted it, and [unloss-2](unloss-2-a-damaged-record-at-the-signer.md) brought it back.

A signer of b1e7e849 closes the connection at the question. If that happens three times while its other connections stay up, it counts as knowing of no loss.

**Tests.** `h11_a_restored_member_leaves_the_other_out_with_neither_its_signer_nor_its_archive` had the mark. The two `h12_` tests are new.

**Cost.** Two new messages. Before version 6, a member that starts without its signer serves no client while too few others answer: in the epoch of such a loss, among older releases, or while more than f are without their signers.
With an older signer, a start takes 1.5 s longer.
