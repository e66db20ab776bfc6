# storage-22: a log that ended below its snapshot went unnoticed if the index was incomplete

**Seen** in the simulator, after a restore that mixed files of two ages: a validator called itself whole, and lacked a batch just below its snapshot.

**Cause.** The check of storage-5 ran once, and let "unavailable" pass. That is the answer for every absent record while archived segments wait to be indexed.

**Fix (C7).** The log must be seen to reach the snapshot. If the index cannot tell, a later record must be at hand, or all history is checked.

**Test:** `c7_nor_is_a_log_whole_that_may_end_below_its_snapshot`, with its control.

**Cost:** none while the snapshot's block or any later one is in the data folder, even without the archive.
