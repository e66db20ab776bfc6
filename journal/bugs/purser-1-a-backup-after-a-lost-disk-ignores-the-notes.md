# purser-1: a backup from before a lost disk ignores the later notes

**Found by** a test of the connector from outside. The fix of [bursar-4](bursar-4-an-older-backup-ignored-the-notes.md) is incomplete.

**How it showed.** After a backup, a connector lost its disk, started afresh in the same place, and later had `--unwatch`. Then the machine's backup was put in, and the wallet came back. Its credit was filed behind the reader, at status 200. If only the database is restored, the feed stops as it should.

**Cause.** A new database takes its secret from the sidecar, which usually lies on the same disk. Without it the secret is new, so the backup's `text_in` rejects the note of the absence.

**Proposed fix.** Believe a note of an omission whenever the payer's own key has signed it under the feed's name. That would also stop independent feeds that have the same path and key.

**Test.** `a_backup_from_before_a_lost_disk_heeds_the_later_notes`, marked as expected to fail.
