# second-4: an archive from between two losses passes the check for backups

**Still open.** An attempt from outside to break the mend of second-2 found it, in version 5.

**How it showed.** After two accepted losses in one epoch, a member was rebuilt from another member's archive from between them. It started, and 8 s later the other three said "behind". No payment was tried.

**Cause.** An archived record of a loss can be read only by its owner. Since second-2, a rebuild with an unreadable record skips [unloss-1's check](unloss-1-a-backup-with-undone-blocks.md), even if the record is of an earlier loss.

**Why that mend stays.** Without it, one loss is enough to refuse the rebuild that the manual prescribes, and the network waits for that member. Each member draws its own id for an acceptance, so a fix needs one that they share.

**Test.** `h12_an_archive_from_between_two_losses_is_refused_although_its_record_is_unreadable` is marked. It shows only that the member starts.
