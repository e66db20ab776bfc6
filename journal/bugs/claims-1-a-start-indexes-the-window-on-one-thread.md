# claims-1: a start indexed the books' window on one thread

**Found** by reading, in a test of the limits. With 500,000 claims a second, a quarter of the rate cap, a restart had taken 4.7 s to the first receipt.

**Cause.** The window (B5) holds a row for each claim of the last 90 s, so about 180 million at the cap. A start added them one by one, to an index that grew by doubling. After a restart of all, every payment waits for that.
We timed it alone, with 96 million rows on four cores of a shared machine: 9.6 and 9.9 s. The cap would take about 18 s, where P6 allows 10.

**Fix.** The index has its size from the start, and its 64 shards are filled on all cores. The same rows take 2.3 and 2.5 s.
We did not restart a real network at the full cap, so reading the files and replaying the log come on top of that.

**Test.** `b5_a_start_indexes_every_row_under_the_number_by_which_it_is_forgotten`. It asserts no speed, so it holds without the fix too.

**Cost.** 16 MiB during a start.
