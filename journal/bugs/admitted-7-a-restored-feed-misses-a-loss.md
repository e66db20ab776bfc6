# admitted-7: a restored feed misses an accepted loss

**Found** by a test of the connector from outside. It had been listed as listed-1.

**How it showed.** The members accepted a loss, and the connector's folder went back to a backup too. Its reader kept 6,000.00 of void credits and missed true ones, with status 200.

**Cause.** The feed knew of a loss only by its own bookmarks, which the restore had taken away.

**Fix.** Handovers count losses. The database has the count at its last rewind. At a higher one the feed stops, at the loss's first position or its last sound bookmark, until `--rewind-to`. Losses before the feed's beginning do not count.

**Why every feed stops.** One that has filed nothing void cannot know that its readers have not: it may be a restored one, or a new database in the place of a lost one.

**Not covered.** Losses that earlier releases accepted have no count. Only the bookmarks show those.

**Test.** `a_feed_whose_whole_machine_is_restored_stops_for_a_loss`.

**Cost.** Every feed needs one `--rewind-to` after a loss. So does a new database that begins before one.
