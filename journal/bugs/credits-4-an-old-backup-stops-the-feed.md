# credits-4: a backup from before the upgrade stopped a running connector

**Found by** an attempt to break the fixes of the feed.

**How it showed.** After `pg_restore` of such a backup, the feed failed for a missing column until the connector was restarted.

**Cause.** The tables were migrated only at a start.

**Fix.** When the database refuses a statement of the feed, the connector migrates it again, but only once the restore has made its indexes.

**Test.** `a_backup_from_before_the_upgrade_is_migrated_under_a_running_connector`.

**Cost.** None.
