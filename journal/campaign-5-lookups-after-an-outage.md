# campaign-5: after a long outage, a flood of lookups kept receipts from resuming

Open.

**How it showed.** In [the outside review's checker](../results/promise-runs.md), all four disks were full for over a minute, and all validators restarted. The next receipt took 22 s, and in another run 35 s. P6 allows 10 s.
Over 20,000 overdue transfers were each looked up twice a second, and the validators got 0.7 of a core between them. At a tenth of the rate, the same fault costs 1.7 s.

**Likely cause.** That of [limits-16](limits-16-overload.md): answering clients takes the CPU that consensus needs. That is not confirmed.

**A wrong turn.** The checker then ran out of open files, so we let it make only 4,096 lookups at once, and it passed. That is a lighter load, and proves nothing about this bug.
The run has its first load again. The checker now only keeps 500 of its files from being used for connections.
At 967e716 it then failed again, with 20.7 s. A validator's own log shows 15 s from its start until it was ready, and four rounds lost. Every other promise held.

**Since then.** With the new rules of limits-16, a development build still gave no receipt for 22.0 s. At ba7a1b5 the run passed once, with 2.8 s, but there the validators got
from 1.6 to 4 cores between them. So the bug needs starved cores, and nothing shows that it is mended.

**Test.** None in this repository. We gave the simulator the same fault, on one core that was 4 to 40 times slower. It broke P6 only on hosts that were overloaded, or nearly so,
without the fault too. Such a test would not fail for this bug's own reason. That of limits-16 is the nearest.
