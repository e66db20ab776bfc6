# strain-3: a late archive was never taken up, once a lagging peer had let its validator vote

**Found by** a test from outside, under load.

**How it showed.** One validator was catching up when all four stopped cleanly. All folders were lost, and three archives were mounted 5 s after the start. All four said `starting` without end.

**Cause.** The laggard had the newest certificate, so the others passed their marks and voted. It lacked the batches of 100 to 250 blocks, which only their archives held.
A start read no ending once the folder had a vote, unless it was behind its mark. But a mark shows certificates, and not whether their blocks and batches are here.

**Fix (A3).** Whenever a validator stands still, it [looks for anything that it lacks](../taking-up-at-any-time.md) in its archive.

**Tests.** `a3_late_archives_are_taken_up_although_a_member_without_batches_has_let_the_others_vote` with real nodes. `lookout.rs` has a lacking batch, a certified block that only a vote holds, and a seal that came from a peer.

**Cost.** Such a network waits about 21 s.
