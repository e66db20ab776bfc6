# listed-13: a validator had all blocks, and still said "behind"

**Found by** the simulator's campaign: `starved-dead-leader-300`, seed 43000000, at the end of the run.

**Likely cause, not confirmed.** C5 counted a commit from its block's date. Where every commit comes over 5 s after that, each ends in a silence, and a validator then waits for a block that is dated later still. So it stays behind for good, with every block.
[squall-2](squall-2-a-slow-disk-and-a-crash.md) showed that on slow disks, and mends it: a commit that a quorum shows to be the newest now counts from its arrival.

**Test.** `c5_a_slow_quorums_commits_keep_a_validator_ready_but_are_no_witness`.

**What is left.** We stopped the run among 300 after 28 minutes of CPU time, when it held 40 GB. Among 100 on a quarter of a core, neither the old build nor the new one ended so.
