# lots-5: eight wins of liars can hold two patient elections

**Found by** the tests. `p6_holds_after_an_outage_even_if_liars_win_seven_elections_in_a_row` failed in seed 6, with eight wins and a gap of 14.13 s. Its limit for eight was 13 s.

**Cause.** The test, as [lots-1](lots-1-two-simulated-tests-and-a-new-version.md) had left it. We first suspected [the longer wait for slow voters](../waiting-for-slow-voters.md), but the trace shows each election at its old length:

| round | 14, under way when the outage ends | 15 to 21 | 22 |
|---|--:|--:|--:|
| takes | 3.5 s | 1.0 s each | 3.5 s |

The last commit was in round 6, so 14 and 22 are both patient. Seven wins and the election before them always hold just one. Eight hold two in one case of eight, and lots-1 had allowed a second for each further win.

**Fix.** The test counts the patient rounds from the chain, and allows 2 s more for a second one. Its limit for seven wins, and for eight with one patient round, is unchanged. The gap itself is [ordering-6](ordering-6-odds.md), and stays marked.

**Checked by a non-author,** by reading: as strict. The workload, the seeds and the mark are unchanged. Seven wins or fewer still get 12 s, and a second patient round gets 2 s for the 2.5 s that it costs.
The count ends at the run's last block, and not at the gap's end, so a later change of round would shift it, and could grant those 2 s to the wrong seed.
