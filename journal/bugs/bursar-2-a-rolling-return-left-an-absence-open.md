# bursar-2: a return in one copy after another left an absence open

**Found by** a test of the connector's fixes from outside. The fix of abacus-7 had caused it.

**How it showed.** The copy with `--unwatch` ran a few seconds beside the one with the key. Much later, an ordinary restart stopped the feed for a credit that had come meanwhile.

**Cause.** The old copy began the absence again, and only a start ended one.

**Fix.** A running copy that files the wallet ends it, where the feed stands. The database then has all that the other has left out.

**Test.** `a_return_in_one_copy_after_another_stops_no_later_start`.

**Cost.** While both copies run, they make two notes every few seconds.
