# campaign-43: a member with late syncs stays 20 s behind for as long as it is busy

**Open.** Wide seed 41000036 with 5 validators found it at 57083689: "validator 1 is not whole 90s after the last fault". It fails with `--wide turns,slow-syncs` alone.

**How it showed.** Each sync of validator 1 takes 100 ms longer, and the seed's small limits make its load count as heavy. After a wipe it was ready at 37.3 s.
From 37.4 to 57.2 s it executed no block, although all were committed and stored. It then kept that lag. So it said that it was behind, refused every client, and never called itself whole.
The others went on giving receipts, and nothing was lost. But the seed's next turn at maintenance waited for ever.

**Cause.** A slow member puts execution off while its batches wait too long (D22), up to the longest loss of 20 s. That helps if execution takes the CPU or the disk's bandwidth.
Here the wait is the disk's latency. Nothing shortens it, so the delay grows to its limit and stays there.

**Why it is not mended.** Leaving the disk's wait out of D22 would lose its gain on thin disks: [103,000 a second against 71,000](../a-needed-member.md).
The mend would be to count only what a write takes beyond the quickest recent one, as for pushes. That changes the course of every starved run, and we found this too late for a campaign on it.

**Test.** `d22_a_member_whose_syncs_are_late_still_gets_whole_under_load` is marked. The campaign reports this finding under P2, which no mark of the campaign may excuse, so such a seed fails its part.

**A second seed.** With 7 validators whose syncs are all late, seed 44000026 fails in the same words, with `--coded` and with `--books 0.6`. There a restored member restarts from a checkpoint every 22 s. It holds without `slow-syncs`. We take it for this bug, but did not trace it.
