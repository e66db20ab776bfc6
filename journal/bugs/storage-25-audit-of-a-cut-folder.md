# storage-25: the audit called a data folder sound that had lost its newest segments

**Seen** by reading, and then in a test. Operators audit a restored copy to check their backup. With its newest segments missing, the audit ended early, said "sound up to" that block, and exited with 0.

**Cause.** It asked only the log where history ends.

**Fix.** A folder also claims every block up to its newest snapshot. If it lacks one, the audit is incomplete. `--until` still audits the part that is there.
A loss above that snapshot, which is some seconds of traffic, still shows only in the height that is reported.

**Test:** `a_folder_whose_log_ends_below_its_snapshot_is_incomplete`.

**Cost:** none.

**Review,** by reading only. A folder that has just joined from a peer's snapshot now claims that block too, and is incomplete, which is true. Nothing was found.
