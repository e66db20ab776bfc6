# returns-2: a second `accept-loss` let an old backup start

**Found by** a second attempt from outside to break the fixes of recoveries.

**How it showed.** In version 5, members ran the command again without `--drop-incomplete`. A backup from before the drop then halted them all, as in [rescue-5](rescue-5-a-backup-from-before-the-drop.md).

**Cause.** The second run wrote no number.

**Fix.** It keeps the one that the folder has in that epoch.

**Test.** `s11_a_backup_from_before_a_drop_is_refused_after_another_acceptance_too`.

**Cost.** None.
