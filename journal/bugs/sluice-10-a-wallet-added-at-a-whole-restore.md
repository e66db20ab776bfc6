# sluice-10: a wallet that is added at a restore of the whole machine is filed behind its readers

**Found by** a test that was written for the fix of [sluice-8](sluice-8-a-wallet-that-was-added-at-a-restore.md).

**How it shows.** The database and `watched-….db` are both restored. The next start adds a key that was funded since the backup. Its credits are filed at positions that readers have passed, and the feed does not stop.

**Cause.** Nothing that is left shows how far the readers have come.

**Fix.** A new wallet of `--key` counts from the note that adds it, and the survey reaches up to there. No reader can be beyond that note. That replaces the reading of the trail.
We thought of noticing a reader whose `after` this start has not given out. With two readers, the quicker hides the slower.

**Test.** `a_wallet_that_is_added_at_a_restore_of_the_whole_machine_stops_the_feed` has lost its mark.

**Cost.** The feed also stops for a new wallet that was funded while the connector was down, although no reader has missed that. One call ends the stop. A wallet that is added before it is funded stops nothing.
