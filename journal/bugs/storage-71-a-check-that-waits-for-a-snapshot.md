# storage-71: a check that waited for a snapshot could never end

**How it showed.** In a review of the first fix for [storage-70](storage-70-a-gap-below-a-snapshot-that-loads-again.md), which caused it.

- A full disk could move only damaged segments. They waited for the check, the check for the gap below the snapshot, and the gap's batches for room.
- A file that did not load was named as the snapshot of a height that never comes. After any damage the validator was never whole.

**Cause.** That fix let no check end until the log had reached the newest snapshot that the start had found.

**Fix.** The check no longer waits. It leaves a note for the only start that can miss the gap, which is one from that very snapshot.

**Tests.** `w10_damaged_segments_leave_a_full_disk_that_has_a_gap_to_fetch` and `w10_a_check_ends_although_a_snapshot_names_a_height_that_never_comes` failed before. storage-70's own test is unchanged.
`w10_a_join_fills_a_gap_below_a_snapshot_that_never_loads` had demanded that the check still waits at block 30. It now demands that the damage is noted at the start, that the new note exists at block 30, and that a start from each of its snapshots then knows of the damage.

**Cost.** See storage-70.

**What we weighed.** Removing the snapshot ends the wait too. But its error may pass, and it may be the only state above the gap.

**Review.** Nothing was found against the fix. New tests cut the power at each write of the check and of the later start, with two snapshots passed over, and refuse each note for lack of room. The planted bug `start-ignores-an-unchecked-gap` is new too.
By reading only: a backup copies the note with the folder, and a joined snapshot that gets a note, or takes the name of one that has it, costs one needless check.
The full disk is mended only if the check begins before a block of the gap is stored. The other order is [storage-72](storage-72-a-check-that-waits-for-batches.md), which is older and open.

A second reader checked the changed test, by reading. Its old demand stood for this: no later start forgets the gap. The new one makes that start from each snapshot, and checks that the snapshot did load. So it is as strict.
