# limits-39: a validator that has lost its newest snapshot waited for an archive

**How it showed.** Wide seeds excuse a damaged validator from P6 while it starts and its archive is down. We took that excuse out, and seeds 62 and 75 of
`--wide archive,archive-outages,rot` had no receipt for 16 s, with four validators. In seed 75 one was cut off, one had ten damaged bytes outside its segments, and all archives were down.

**Cause.** W12 kept only what a start from the newest snapshot replays. A start from an older one, or from genesis, needs archived blocks, and the peers had archived theirs too.

**Why it is a bug.** The excuse is right for P6, since two of four counted among the f. But a snapshot can be made again, and an archive that is out of reach should stop nothing but reads.

**Fix (W12).** The replay of the snapshot before the newest stays too, while twice the reserve is free. A start does not know where that replay begins, so it keeps all that is local until its next snapshot.

**Test.** `w12_a_start_that_has_lost_its_newest_snapshot_needs_no_archive`, at 13 heights, with and without a restart just before. One helper in `joining` now declares two snapshots, to archive the same segments as before.

Without the excuse, 9 of the first 600 of those seeds fail before the fix, and 4 after it. Seed 62 holds. Seed 75 does not: its validator starts from genesis, and no peer has a shared snapshot yet.
We did not trace 130, 272 and 595 to their end. So the excuse stays.

**Cost.** With a small `local_segments`, or little space, a segment leaves one snapshot later, which is about 3 s.

**What is left** is the loss of both snapshots, or of the newest on a nearly full disk. The validator then joins from its peers, and needs the blocks after their last shared snapshot.
With the default `local_segments` they have those, unless they are short of space too. Expected to fail: `w12_nor_does_one_that_has_lost_the_snapshot_before_it_too`.

**Rejected.**

- To keep the replay of the last shared snapshot. That may be 2 GB, on just the disks that lack room.
- To join from a local snapshot. No f+1 validators have the same one, so nobody could vouch for it.
- To join whatever the lead, when no peer has the next block. The blocks after the shared snapshot would be archived too.

**Review.** It found the first half of [storage-33](storage-33-two-ways-to-stay-without-room.md). The two changed tests are as strict: the one in `joining` archives the same segments,
and the former expected failure keeps both of its cases and now also executes the replay. The documented sizes hold, since no more snapshots are kept, and the replays are far smaller than the default `local_segments`.
