# tellers-7: on SQLite, a backup from before the upgrade stopped a running connector

**Found by** a test of the connector from outside.

**How it showed.** After SQLite's own restore of such a backup, the feed and all payments failed until a restart.

**Cause.** The fix of credits-4 first asked for the indexes, in a syntax that only PostgreSQL has.

**Fix.** SQLite restores all at once, so it is migrated without that question.

**Test.** `feed::a_backup_that_sqlite_restores_is_migrated_under_a_running_connector`.

**Cost.** None.
