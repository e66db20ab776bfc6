# bursar-3: what an old copy left out during an upgrade was not noticed

**Found by** a test of the connector's fixes from outside. a2ceeff6 loses all such credits.

**How it showed.** Two copies had `--unwatch`, and one was upgraded first. At the return, 2 of 8 credits were neither filed nor asked about.

**Cause.** The comparison ended where the tables had changed, but the old copy filed on.

**Fix.** It reaches as far as the feed has come. A wallet of `--unwatch` is compared only when it is back, so that covers its whole absence.

**Test.** `what_an_earlier_releases_copy_leaves_out_after_the_upgrade_stops_the_feed`.

**Cost.** None. An old copy that runs on with `--unwatch` after the wallet is back in a new one still leaves it out unnoticed: copies need the same key files.
