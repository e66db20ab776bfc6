# storage-71: a check that waits for a snapshot may never end (open)

**How it showed.** In a review of [storage-70](storage-70-a-gap-below-a-snapshot-that-loads-again.md), whose fix causes it. Each test's mark fails when that fix is taken out.

- A full disk can move only damaged segments. They wait for the check, the check for the gap below the snapshot, and the gap's batches for room. More room ends that.
- A file that does not load is named as the snapshot of a height that never comes. After any damage the validator is never whole. Removing the file and restarting ends that.

While a check waits, no other begins, so damage that is found meanwhile waits too.
The first case is older in part: without that fix too, the disk stayed full once a block whose batches it lacked was stored before the check began.

**Tests.** `w10_damaged_segments_leave_a_full_disk_that_has_a_gap_to_fetch` and `w10_a_check_ends_although_a_snapshot_names_a_height_that_never_comes` are expected to fail. Each also shows its remedy.

**Why it is open.** We weighed three ways out, and built none.

- Undoing storage-70, or ending the check on a full disk, lets a validator call a history with a gap whole. That is worse than one that says it is not whole, and waits for its operator.
- Removing the snapshot ends the wait. But its error may pass, it may be the only state above the gap, and a join may just have put a good one under its name.
- A limit on the height that a name may claim would rest on the clock, and leave the full disk as it is.
