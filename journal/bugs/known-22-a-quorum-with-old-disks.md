# known-22: a quorum with old disks gives no receipts until it has caught up

**Still open.** [Runs from outside](../../results/promise-runs.md) found it in protocol version 3: five of seven came back with disks that were 26 s old, and receipts resumed after 64, 23 and 14 s.
Later runs took under 4 s, since they had missed little.

**Cause.** The two that are left must supply all five with every batch. They are too few to vouch for a checkpoint, or to sign a receipt. The simulator shows that the wait grows with what was missed:

| transfers a second | 5,000 | 20,000 | 60,000 |
|---|--:|--:|--:|
| no receipt for, s | 2.8 | 7.9 | 22.2 |

Two things made that far longer than it had to be.

- **The serving budget** held each source to 64 MB/s, or to its floor, to spare live traffic that could not flow. Now no budget applies while over half of the members ask for a backlog (D14). Liars alone are too few for that.
- **Nobody could join,** so old disks meant the whole log since. But a quorum's seal names the checkpoint, and is as good as f+1 peers' word. One holder is now enough, if the checkpoint is `join_lead_s` ahead (E14).

Seconds without a receipt, in the simulator, with seed 0:

| transfers a second; age of the disks | before | no budget | and a join |
|---|--:|--:|--:|
| 20,000; 26 s | 8.1 | 3.6 | |
| 40,000; 26 s | 14.5 | 4.9 | |
| 150,000; 26 s | not run | 7.4 | |
| 40,000; 96 s | not run | 15.7 | 6.4 |
| 150,000; 52 s | not run | | 22.0, without a join |

**No fix keeps the 10 s.** A receipt needs f+1 signers, so a returner must first have the state, however large that is. The simulator's state is tiny. Disks that are just too new for a join are the worst case of the log.
A shorter `join_lead_s` helps there, if the state is small. We did not build a choice by the two sizes.

**Tests.** `p6_holds_when_five_of_seven_return_with_disks_that_are_26_s_old` failed before, and `p6_holds_when_they_are_96_s_old` without the join. `p6_holds_when_they_are_52_s_old_at_the_full_load` is expected to fail, by under 30 s.
