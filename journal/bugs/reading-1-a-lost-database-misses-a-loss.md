# reading-1, tellers-11: after an accepted loss, a new database skipped credits

**Found by** reading the fixes of known-6 and members-2 side by side, and by a test of the connector from outside (tellers-11).

**How it showed.** Carol was watched at position 2. The log went back to 1, and the database was lost. The new one took position 2 from `watched-….db`, and never filed her new credit at 1. Nor did it tell readers that their `after` was void.

**Cause.** The file kept positions, and only the database kept the bookmarks that say which log they are of.

**Fix.** The file keeps bookmarks too, and the feed stops if either set fails. `--rewind-to` stamps the database with a time, which voids every copy's earlier bookmarks, so one run still serves all copies. It also takes back the wallets that only the file knows.
Watching such wallets from position 0 would have been shorter. It would have posted credits from before their opening balances, and left the readers' positions wrong.

**Test.** `feed::a_feed_whose_database_was_lost_too_stops_where_the_log_has_gone_back`.

**Cost.** One synced write to that file for each batch of pages, and a new column with its migration.
