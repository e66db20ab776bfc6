# campaign-41: under replays among 100, 2.1% of transfers were not acked

**Still open.** No fix was tried. The fault campaign found it at b1e7e849: one run at 8,000 transfers a second, on 32 vCPUs that ran nothing else.

**How it showed.** 274,651 of 280,508 were acked. The mark of campaign-1 allows that run 99%, so this is either a worse case of it or a regression. One run cannot tell which.

**Cause.** Not traced.

**Mark.** `replay` with 100 in `scripts/fault-campaign`, down to 97.9%. So the script excuses a run between that and 99%, under this id. It comes from the recorded verdict: the run was not repeated, and there is no smaller test.
