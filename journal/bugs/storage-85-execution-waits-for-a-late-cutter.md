# storage-85: execution waited for a late cutter

**How it showed.** On 576df9c0, `sim --validators 4 --wide` had no receipt for 10.05 and 10.86 s in seeds 21000979 and 21003642, of 7,900. In 21000134 a transfer waited for 25.5 s.
All drew `late-threads`, and cuts of weight 500. A real network may set no less than 30,000.

**Cause.** Execution ran at most two cuts ahead of the cutter (E13), to bound its memory. A cut takes several steps, and that fault delays one step in ten by up to 2.6 s, at every validator.
With that fault alone and 20 transfers a second:

| `cut_weight` | 1 | 100 | 500 | 30,000 |
|---|---|---|---|---|
| seeds of 12 that broke P6 | 9 | 3 | 0 | 0 |

**Fix.** Execution also goes on while all that is not cut yet weighs under 120,000, however many cuts that is. Weight is what the memory plan counts, and the smallest plan has room for 150,000.
So light cuts, which come by the clock or by their bytes, no longer hold execution up.

**What it does not mend.** Cuts of 60,000 or more wait as before. A cutter that is slower than the load for long fills any bound.

**Tests.** `p6_late_threads_stop_no_receipts_however_often_the_log_is_cut` lost its mark, and so did the campaign. Its 16 seeds now hold, with no gap over 5 s.
Each takes over a minute, since the network no longer slows down and makes a cut for every block. So the test keeps the two that it used to run before it failed.
`e13_execution_runs_ahead_of_light_cuts_until_they_weigh_too_much` has the bound. Seeds without `late-threads` keep the old bound, so that the wait for a cut stays tested.

**Cost.** About 8 MB that were planned for, and the undo log of those blocks. A start after a crash may have more cuts to make.

**Catching up.** Each cut went through the files of every kept checkpoint, twice. With hundreds of cuts in a row, a seed took 60 to 140 s to simulate. Each file now has a count of its checkpoints, and a seed takes 26 to 40 s. Both were timed on a crowded machine.
