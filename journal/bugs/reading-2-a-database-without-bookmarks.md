# reading-2: a database of b1e7e849 missed a loss from before its migration

**Found by** the author of members-2's fix.

**How it showed.** Once the log had grown past the feed's position, the feed kept a void credit and skipped the new one in its place.

**Cause.** Without a bookmark, only the log's length was compared.

**Fix.** The last movement's id and time stand in for one, and older ones at doubling distances name the position to go back to. The stretch after the last movement is read again, since nothing shows which log it was of.

**What it cannot mend.** If b1e7e849 itself went on filing after a loss, the last movement is true, and the damage lies before it. Only reading the whole log again would find that, so the changelog asks for a new database then.
Nor is that stretch read again for a wallet that may have been watched within it ([reads-5](reads-5-an-upgrade-posts-old-credits.md)). b1e7e849 kept no such position, and its losses leave no trace in the log. `also_for_a_wallet_that_has_no_movement_yet` is marked.

**Tests.** `feed::a_database_without_bookmarks_stops_at_a_movement_that_was_undone` and `…_reads_again_what_it_cannot_vouch_for`.
`a_database_of_48063309_carries_on` had relied on the bug: its movement was in no log. It now gets a real payment's id and time.

**Cost.** That stretch is read once more.
