# second-4: an archive from between two losses passes the check for backups

**Found by** an attempt from outside to break the mend of second-2, in version 5.

**How it showed.** After two accepted losses in one epoch, a member was rebuilt from another member's archive from between them. It started, and 8 s later the other three said "behind". In our repeat it started, and then stopped as forked.

**Cause.** An archived record of a loss can be checked only by its owner. Since second-2, a rebuild with any other skipped [unloss-1's check](unloss-1-a-backup-with-undone-blocks.md), even if the record was of an earlier loss. So did a folder with a damaged record.

**Fix (H12).** The signer keeps the time of the acceptance, and whether it is the epoch's first. Such a record counts if the log has a block from after that time.
After a first acceptance, another member's also counts up to the rank that it kept, since a running member's archive lacks the new blocks for up to nine minutes.

**Weighed.** Members have no id that they share: one may run the command twice, and another never. Refusing every such record after a second acceptance needs no clock, but the manual has operators repeat the command, so second-2 would be back.

**Tests.** `h12_an_archive_from_between_two_losses_is_refused_although_its_record_is_unreadable`, and `h12_after_two_losses_another_members_archive_serves_only_if_it_is_from_after_both`.

**Cost.** A sound copy with no block from after the loss may be refused, and must be taken again. The rule assumes that the member's clock, at the acceptance, is past the dates of the undone blocks.

## A lead beside it

A second `accept-loss` in version 5, with empty folders and new archives, was seen to fail three times, with no note of how. We ran seven such cases on a33a3976, with two or three members emptied, and with and without `--without`. All went on and paid.
Those archives needed no marker. With one, the command refuses an empty folder beside an archive that was never used, at a first loss too, and says to start the validator first.
