# purser-2: a rolling upgrade that also returns a wallet loses its credits

**Found by** a test of the connector from outside. It is the rest of [bursar-3](bursar-3-an-old-copy-left-credits-out-after-the-upgrade.md). a2ceeff6 alone notices no gap either.

**How it showed.** Two copies of a2ceeff6 on PostgreSQL had `--unwatch`. One was upgraded and got the keys, and later the other. Of 8 credits meanwhile, 5 were neither filed nor asked about, at status 200. The new copy was restarted once, after four of those. A run without that restart lost none.

**Cause.** The new copy compares at once and sets `upgraded_at = 0`. The old one files on, and notes no omission.

**Proposed fix.** Stop an old copy from filing, with a trigger that refuses a move of `next_position` unless a new column moves too. Or let new copies store how far they have filed, and compare whatever another has moved the cursor by.

**Test.** `what_an_earlier_releases_copy_leaves_out_after_the_comparison_stops_the_feed`, marked as expected to fail. It imitates the old copy by erasing what a new one has noted, so a fix's new column must be taken back there too.
