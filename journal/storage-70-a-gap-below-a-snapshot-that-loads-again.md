# storage-70: a gap below a snapshot that loaded again was forgotten

**How it showed.** By reading the start, and then in a test. The newest snapshot failed to load once, and a segment below it was lost. The start noted the damage, and replayed from the snapshot before, up to the gap.
The check then removed its note. If the validator restarted before it had fetched the gap, and the newest snapshot loaded again, it lacked those blocks and had no note. Only a sample or the slow scrub would find that.

**Cause.** A check counts the blocks beyond the newest as yet to be written. That holds only if every later start must pass them.

**Fix (W10).** No check ends until the block of the newest snapshot that the start found is stored and executed. If that snapshot loaded, this holds from the start.

**Test.** `w10_a_gap_below_a_snapshot_that_failed_to_load_once_is_not_forgotten`, which failed before. The planted bug is `scrub-ends-at-a-gap`.

**Cost.** A validator with damage that has fallen back on an older snapshot is not whole until it is as far as it had been. Its damaged segments stay in the data folder for that long.

**Review.** The wait ends when the log passes a snapshot that never loads, and after a join from a peer's snapshot below, at or above it. Both have tests now.
A snapshot from beyond the end of an epoch was only read: it does not load, and the next epoch passes its height.
The wait does not end on a full disk that can move only damaged segments, or for a height that never comes. That is [storage-71](storage-71-a-check-that-waits-for-a-snapshot.md), which is the lesser bug.
