# twice-4: after an old backup, a running connector paid nothing

**Found by** an attempt to break the later fixes of the feed and of `pay-file`.

**How it showed.** Payments got 503 until a restart, while the status was 200.

**Cause.** The fix of credits-4 migrates when the feed fails, and the feed could run on the old tables.

**Fix.** The feed's cursor names a column that those lack.

**Test.** `a_backup_from_before_the_upgrade_is_migrated_under_a_running_connector`.

**Cost.** None.
