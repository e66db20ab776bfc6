# storage-85: execution waits for a late cutter (open)

**How it showed.** On 576df9c0, `sim --validators 4 --wide` had no receipt for 10.05 and 10.86 s in seeds 21000979 and 21003642, of 7,900. In 21000134 a transfer waited for 25.5 s.
All drew `late-threads`, and cuts of weight 500. A real network may set no less than 30,000.

**Cause.** Execution runs at most two cuts ahead of the cutter (E13), which bounds its memory. A cut takes several steps, and that fault delays one step in ten by up to 2.6 s, at every validator.
The traces show a quorum's execution standing behind its commits while cuts are due. With that fault alone and 20 transfers a second:

| `cut_weight` | 1 | 100 | 500 | 30,000 |
|---|---|---|---|---|
| seeds of 12 that break P6 | 9 | 3 | 0 | 0 |

A high rate makes larger cuts as frequent. That has not been tried with this fault.

**What would mend it.** A bound on the bytes that are not cut yet, and not on the number of cuts.

**Tests.** `p6_late_threads_stop_no_receipts_however_often_the_log_is_cut` is marked. So are the campaign's seeds with `late-threads`: one in 1,000, for gaps under 13 s and waits under 28 s.
