# campaign-43: a member with late syncs stays 20 s behind for as long as it is busy

Wide seed 41000036 with 5 validators found it at 57083689: "validator 1 is not whole 90s after the last fault". It fails with `--wide turns,slow-syncs` alone.

**How it showed.** Each sync of validator 1 takes 100 ms longer, and the seed's small limits make its load count as heavy. After a wipe it was ready at 37.3 s.
From 37.4 to 57.2 s it executed no block, although all were committed and stored. It then kept that lag. So it said that it was behind, refused every client, and never called itself whole.
The others went on giving receipts, and nothing was lost. But the seed's next turn at maintenance waited for ever.

**Cause.** A slow member puts execution off while its batches wait too long (D22), up to the longest loss of 20 s. That helps if execution takes the CPU or the disk's bandwidth.
Here the wait is the disk's latency. Nothing shortens it, so the delay grows to its limit and stays there.

**Fix.** As for [brink-3](brink-3-late-syncs-throttle-the-network.md): a disk's latency is no part of the wait. A thin disk's queue still is. Syncs of over half a step (185 ms) still leave a wait, so such a disk can still put execution off under a heavy load.

**Test.** `d22_a_member_whose_syncs_are_late_still_gets_whole_under_load`.

**A second seed.** With 7 validators whose syncs are all late, seed 44000026 fails in the same words, with `--coded` and with `--books 0.6`. There a restored member restarts from a checkpoint every 22 s. It holds without `slow-syncs`. We take it for this bug, but did not trace it.
