# answers-11: old receipts starve when the cores are full

Open.

**How it showed.** `scripts/independent-check` [failed three times](../results/promise-runs.md) on slow reads of receipts from before a handover. In two of those runs, 35 and 8 statements took over 15 s.
In the last, the validators' threads waited for a core 26 times as long as they ran. Payments went on, and no answer was wrong. Four runs with less load beside them passed.

**Likely cause.** The newest committee signs old blocks again (H8). Those jobs count as bulk work, so that no reader can hold up a payment, and run on the threads with the lowest priority.
Nothing keeps a share of the CPU for them. We did not measure those threads by themselves.

**Test.** There is no deterministic one, since it takes the kernel's scheduler to starve a thread. We have not tried a fix.
