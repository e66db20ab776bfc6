# sluice-10: a wallet that is added at a restore of the whole machine is filed behind its readers

**Found by** a test that was written for the fix of [sluice-8](sluice-8-a-wallet-that-was-added-at-a-restore.md).

**How it shows.** The database and `watched-….db` are both restored. The next start adds a key that was funded since the backup. Its credits are filed at positions that readers have passed, and the feed does not stop.

**Cause.** Nothing that is left shows how far the readers have come.

**Open.** A survey up to the present would close it, but would also stop the feed for every new wallet that is funded while the connector is down.

**Test.** `a_wallet_that_is_added_at_a_restore_of_the_whole_machine_stops_the_feed`, which is marked.
