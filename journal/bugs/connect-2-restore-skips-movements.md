# connect-2: during a restore, webhooks and readers jumped over the backup's movements

**Found** by a test of the connector from outside.

**How it showed.** While `pg_restore` ran under a running connector, 34,999 of 40,110 filed credits were never posted, and a reader that followed `next` missed as many.

**Cause.** A restore fills `feed` before `movements`. The connector filed new movements into the empty table, and served them as the next page. Those statements named no key, so they lacked the guard of the others.

**Fix.** Every statement that reads or writes the feed's tables names their key, which a restore makes last. A page also ends at the feed's cursor, in the same statement. A webhook's position moves only if it has not gone back since the page was read. A start waits for a restore, and no longer adds a second row to `feed`.

**Test.** `nothing_is_filed_or_served_while_a_restore_fills_the_movements`.

**Cost.** Calls get 503 for as long as a restore runs.
