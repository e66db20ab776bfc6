# restore-11: `audit --archive` calls a destroyed archive of version 1 sound

**Found by** a test of restores from outside.

**How it showed.** After step 1 of the upgrade, with all archived segments overwritten: exit 0, "sound up to block 0".

**Cause.** The conversion makes the validator's new folder in the archive. It has no seal or ending yet, and the audit took that for a history of no blocks. So it did for any archive whose seals are lost.

**Fix.** An archive with no seal and no ending makes the audit incomplete.

**Test.** `upgrade_verdicts::an_archive_that_shows_no_history_is_not_called_sound`.

**Cost.** The archive of a new network gives exit 1 until its first seal or stop.
