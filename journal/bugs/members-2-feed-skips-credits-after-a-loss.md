# members-2, known-102: after `accept-loss`, the feed skipped new credits

**Found** by a test of the connector from outside.

**How it showed.** The feed kept five void credits, lacked the first five new ones, and logged nothing.

**Cause.** Its cursor was a bare position, and the ledger uses positions again.

**Fix.** The feed stores the digest of the block that its last entry lies in, which covers the whole log before it. An entry's id would not do, since a repeated transfer can land at its old position. Every stream begins one record early, and an idle feed asks too. On a difference it serves and posts nothing, and says what to do.
It does not go on by itself. The bank has booked void credits, and would ignore new ones at the same positions as repeats. `--rewind-to` takes the position that the connector has named, and no other.
To name one, it keeps a bookmark for each power of two. A wallet that was watched on the lost branch is watched from that position.

**Test.** `a_feed_stops_where_the_log_has_gone_back_and_then_files_every_new_credit`.

**Cost.** One more row is written with each page. The bank takes back a few times as many movements as are void. A database of an older build has no bookmark until this one has run on it.
