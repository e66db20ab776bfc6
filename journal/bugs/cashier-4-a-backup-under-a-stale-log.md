# cashier-4: a SQLite backup was opened under the old write-ahead log

**Found by** a test of the connector.

**How it showed.** After a kill, a sound backup was copied over `connector.db`. Of 62 repeated keys, up to 60 were paid again, and the feed lacked over 1,100 credits.

**Cause.** The kill had left `connector.db-wal`, and SQLite lays any log over any file. The cursors were then new, and the rows that they vouch for were old.

**Fix.** Each change puts a random stamp in the database's header, and names the header before it. Before SQLite opens a database, the file's header must be one that the log names. Otherwise the connector or `pay-file` refuses, touches nothing, and names the file to delete.

| also weighed | why not |
|---|---|
| A clean close | It does not help after a kill. |
| A rollback journal | A kill in a commit leaves one with the same hazard, and readers would hold up payments. |
| `PRAGMA integrity_check` | A mix of whole tables passes it. |
| Delete the log without asking | Of two programs that start together, one could delete the other's new log. |

**Tests.** `no_backup_is_opened_under_a_later_log` and `a_file_is_opened_under_its_own_log_whoever_else_has_written`.

**Cost.** One more page and two more statements for each change on SQLite, which we have not timed. A log that an earlier release or another program has begun has no stamp, and is taken as before.

## The log without a stamp

No payment rests on SQL any more, so only the feed was still at risk. The connector now refuses a log that does not name its file, until the operator deletes it or vouches for it with `--trust-wal`. Every upgrade from b1e7e849 on SQLite needs that once, since that release never closed its database.
The migration itself had no stamp, so a kill just after it would have been refused too. It now ends with one that names the header from before it. The test is `a_log_of_b1e7e849_is_not_laid_over_a_file_without_the_operators_word`.
