# reading-2: a database of b1e7e849 missed a loss from before its migration

**Found by** the author of members-2's fix.

**How it showed.** Once the log had grown past the feed's position, the feed kept a void credit and skipped the new one in its place.

**Cause.** Without a bookmark, only the log's length was compared.

**Fix.** The last movement's id and time stand in for one, and older ones at doubling distances name the position to go back to. The stretch after the last movement is read again, since nothing shows which log it was of.

**If b1e7e849 itself went on filing** after the loss, the last movement is true, and the damage lies before it. So a task compares everything from the first movement to the first bookmark with the log, once.
A void or missing movement stops the feed as any loss does, since readers must go back. That rewind leaves each wallet's beginning alone, or those that were watched since would get old credits.
We did not simply take the feed back: new credits would wait for the whole log, and webhooks would get every movement again.

**What it cannot mend.** A wallet counts only from its first movement, or from that of one that was watched after it. b1e7e849 kept no position for a watch, and its losses leave no trace in the log.
So a credit that it skipped before that leaves the same database and log as one from before the wallet was watched, which must not be posted ([reads-5](reads-5-an-upgrade-posts-old-credits.md)). `a_feed_finds_a_missing_credit_of_a_wallet_that_has_no_movement_yet` is marked.

**Tests.** `feed::a_database_without_bookmarks_stops_at_a_movement_that_was_undone` and `…_reads_again_what_it_cannot_vouch_for`, `a_feed_finds_a_credit_that_is_missing_before_the_last_movement` and `a_feed_finds_a_filed_credit_that_is_void`.
`a_database_of_48063309_carries_on` had relied on the bug: its movement was in no log. It now gets a real payment's id and time.

**Cost.** Each upgraded database reads the log once more from its first movement, beside the feed. Two new columns, with their migration.

## Closed

The database lacks the fact, so the feed asks. After the upgrade it stops, lists each such wallet with the position from which it is complete, and goes on once the bank has watched those again or acknowledged. `a_feed_finds_a_missing_credit_of_a_wallet_that_has_no_movement_yet` has lost its mark.
5a038357 left no mark on the databases that it migrated. We first stopped only those that still showed their origin, by a webhook's old position, an early order, or a wallet that counts from before the feed's beginning. That let the others miss a credit in silence.

The test is now the other way round: the feed stops unless the database shows that it was *not* b1e7e849's. That migration set `feed.earliest` to the feed's position, which is at or after each wallet's `since`.
Only going back lowers it, and never below the lowest `since`: a watch and a rewind take a wallet along, and a reading again begins at a watched wallet's. So a database whose `earliest` is below every `since` began under 5a038357.
The price is one needless acknowledgement for a database of 5a038357 that has watched one wallet from its very beginning. We also list every wallet now, and not only those before the first bookmark: the reading again could put that bookmark before a wallet's `since`.
The test is `a_feed_finds_a_missing_credit_in_a_database_that_5a038357_has_migrated`.
