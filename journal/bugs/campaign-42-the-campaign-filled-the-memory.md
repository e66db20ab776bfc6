# campaign-42: the campaign with 100 validators filled the machine's memory

**Found** by that campaign at 7c47763a, on a machine with 125 GB.

**How it showed.** The kernel killed the lab near the end of `handovers-crashes`. The next 21 runs then failed to start or were killed too.

**Cause.** Validators keep their data in memory there. That run has 200 of them, and the 100 that had left still held 51 of its 85 GB. The script then kept the data of each failed run.

**Fix.** The lab empties a leaver's data folder and archive once it has stopped it. The script keeps only the logs of a failed run, unless `DATA_DIR` is set.
The read-back also asks for its balances 16 at a time. One by one, each waited for a poll, and a run took 85 s in place of 64.

**Test.** `handovers-crashes` now ends with a verdict. There is no smaller test. A second reader found no limit or question changed.

**What is left.** `flood-within-cap` with 100 was still killed at 1741fb0c, with 78 GB of data: every validator stores the liars' junk (limits-32). It needs a `DATA_DIR` on a disk, or more memory.
It was also acking only 2,000 to 6,000 of 8,000 a second, although it held at 2545af0. We have not traced that.
