# limits-16, limits-17, limits-18, limits-32: what overload and junk still cost

All four are open. Each has a test that is expected to fail.

**limits-16.** The stall with `--cores 2` was put down to the simulator's lack of flow control. That was a part of it: retries alone cost each host more than its two cores.
A simulated host now stops reading simple clients while its API is behind, and the longest gap in that seed fell from 39 to 13 s. The rest is ours, and needs no fault.
Reading, checking and refusing what clients send has priority over checking peers' batches. At five times what the cores carry, the checkers got 1% of a core, and receipts stopped.
A validator that is behind even checks signatures before it says so. Next to try: read more slowly from a client that has just been refused, and give the checkers a floor.

**limits-17.** In a glut, clients that repeat after 1.5 s have a transfer sealed by several authors: 82% of the caps go to distinct transfers with seven validators, where 90% must.
We did not build the remedy, which is to skip a transfer that is in a peer's batch. It must count only certified batches, or a liar could keep any transfer out by naming it.
And it puts every id of every batch through the core, exactly when CPU is short.

**limits-18.** batches-3 and batches-5 have closed what liars could take beyond their caps. Within their caps they still decide how much CPU is needed.
Seven validators on half a core carry 2,000 a second with a p99 of 1 s, and two flooders make that 13 s. With 100 such validators, `replay` still has a transfer wait 28 s.
The remedy is a rate cap in genesis that the machines can carry.

**limits-32.** Liars can fill every disk at their rate caps. A lower cap for an author whose batches add nothing to the log would stop repeats only.
There are no fees, so a liar can as well pay itself, and those payments look like a bank's. We see no fix short of fees, or of members voting the author out.
