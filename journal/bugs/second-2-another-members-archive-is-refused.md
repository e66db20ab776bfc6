# second-2: a rebuild from another member's archive was refused after a loss

**Found by** an attempt from outside to break the fix of [unloss-1](unloss-1-a-backup-with-undone-blocks.md), which had caused it.

**How it showed.** In version 5, a member copied another's current archive, and was told that it came from before the loss. So was one whose archived record was damaged.

**Cause.** The record's checksum has its owner's secret, and one that failed it counted as absent.

**Fix.** It counts as damaged, as in a data folder, and the signer's copy replaces it. [second-4](second-4-an-archive-from-between-two-losses.md) has narrowed that.

**Test.** `h12_an_archive_with_another_members_record_of_the_loss_is_no_backup_from_before_it`.

**Cost.** One more request in a rebuild.
