# sluice-8: a wallet that was added at a restore was filed behind the readers

**Found** by a test of the connector's fixes from outside. a2ceeff6 has it.

**How it showed.** A wallet was funded after the backup, and was a new `--key` at the start after the restore. Its funding was filed behind the reader's `after`, with only 200s.

**Cause.** It counted from the restored database's position, and was surveyed only up to there.

**Fix.** It counts from the furthest position that the file beside the database knows, so the survey covers all that readers may have passed. To survey further and still file from the restored position would have doubled the credits of a bank that acknowledges them.

**Test.** `a_wallet_that_is_added_to_a_lost_database_is_not_filed_behind_the_readers`.

**Cost.** Such a start may stop the feed once.

**Not covered (sluice-10).** If `watched-….db` is restored or lost too, nothing shows how far readers have come. A survey up to the present would close that, but would also stop for every wallet that is funded while the connector is down. `a_wallet_that_is_added_at_a_restore_of_the_whole_machine_stops_the_feed` is marked for it.
