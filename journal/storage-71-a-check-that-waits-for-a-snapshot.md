# storage-71: a check that waited for a snapshot could never end

**How it showed.** In a review of the first fix for [storage-70](storage-70-a-gap-below-a-snapshot-that-loads-again.md), which caused it.

- A full disk could move only damaged segments. They waited for the check, the check for the gap below the snapshot, and the gap's batches for room.
- A file that did not load was named as the snapshot of a height that never comes. After any damage the validator was never whole.

**Cause.** That fix let no check end until the log had reached the newest snapshot that the start had found.

**Fix.** The check no longer waits. It leaves a note for the only start that can miss the gap, which is one from that very snapshot.

**Tests.** `w10_damaged_segments_leave_a_full_disk_that_has_a_gap_to_fetch` and `w10_a_check_ends_although_a_snapshot_names_a_height_that_never_comes` failed before. storage-70's own test is unchanged.
`w10_a_join_fills_a_gap_below_a_snapshot_that_never_loads` had demanded that the check still waits at block 30. It now demands that the damage is noted at the start, and that the new note exists at block 30.

**Cost.** See storage-70.

**What we weighed.** Removing the snapshot ends the wait too. But its error may pass, and it may be the only state above the gap.
