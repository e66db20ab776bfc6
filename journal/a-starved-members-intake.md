# A starved member's intake

## The problem

[On 100 hosts](where-the-time-goes.md#what-stood-in-the-way-then) with a third down, a starved survivor got its pushes a second late, and every certificate waited for it. Yet it measured a wait of under 0.4 s, and 0.3 of its cores were idle.

## The cause

**One thread received all batches, and it was full.** We had read its CPU time, 0.19 cores, as little. But it also waited 0.78 s in each second for a core, so it was runnable 97% of the time. On the other two starved hosts that was 90% and 79%, and on a healthy one 50%.
The kernel shares busy cores out by thread. This one had a niceness of 3, so half the weight of the executor or of a tunnel's thread. The five workers together had five times its weight. The log's thread was next, at 73% before its waits for the disk.

The bound on bytes was not the main cause. Host 16 stopped reading about five of 66 lanes in a usual second, and the median age of *all* its pushes was 0.9 s.

**The controller did not see it,** because it takes the lateness of each author's last push (D2). A lane that gets its turn is read to its end, so the last push is the freshest. Host 16's pushes were 0.12 s old at the 5th percentile and 2.1 s at the 90th, for slow and quick authors alike.
We inferred this from the code and those ages, and did not trace single turns.

## The options

| | change |
|---|---|
| threads | The peers' batch lanes are divided among a thread for each core, up to four |
| log | The log's thread gets the executor's priority |
| lane | So does the one thread of the batch lanes |
| bunches | Pushes that come over twice as fast as they were sealed are as late as the first of them (52341f2d, removed by 0e5ee508) |

**One machine.** Ten validators took 150,000 a second for 22 s over the reference round trips, with intervals of 80 ms and their data in memory. Three were killed. One survivor was pinned to four cores, of which a real-time loop took 75%, 12 ms at a time.
Three more threads took a fifth of a core each there, for a tunnel and a client. At 65% the old code still kept up. Cells give p50 / p99 in ms from second 9, for every run. A star marks runs that were the first or second on a fresh machine, and whose log cost over 40% more than usual. Those carried 48,000 to 116,000.

| | runs |
|---|---|
| before | 1,913 / 3,842; 1,459 / 2,513; 1,884 / 3,969* |
| bunches | 1,340 / 4,383 |
| threads | 1,086 / 4,108; 948 / 1,421; 1,854 / 2,744* |
| **threads, log** | 942 / 1,833; 895 / 2,615; 1,068 / 3,342 |
| threads, log, bunches | 906 / 1,307; 930 / 3,584; 951 / 3,162 |
| lane, log | 891 / 1,360; 2,626 / 7,467*; 3,398 / 6,955* |
| lane, log, bunches | 983 / 3,303; 1,127 / 5,386 |

The median falls by a third or more. **The p99 is too noisy to show a gain.** With threads alone, the log was runnable 86% of the time, and with its new priority about 68%. With "lane", that thread was still runnable 80 to 93% of the time.

**100 hosts.** They were Zen 5, and so quicker than those that had shown the problem. 33 were killed in second 7, and three survivors lost 65%. Each row is one run of 28 or 30 s with the same seed. P1 to P7 held in each.

| | p50 / p99 ms | p99 of the median second, from second 11 | the last push's own delay | certificate | most stolen, cores |
|---|--:|--:|--:|--:|--:|
| before; 125,000 carried | 5,992 / 15,483 | 13,959 | 580 | 1,087 | 2.3 |
| before, again | 1,744 / 4,551 | 2,261 | 175 | 494 | 2.3 |
| **threads, log** | 1,336 / 3,824 | 1,638 | 67 | 361 | 1.9 |
| threads, log, bunches | 1,434 / 3,265 | 2,007 | 82 | 390 | 1.6 |
| lane, log, bunches | 1,290 / 3,207 | 1,532 | 77 | 373 | 2.2 |

All three beat both old runs, and cannot be told from each other. Other tenants took more in the old runs, which flatters us. **None meets the target of 1.5 s.**

## The choice

We kept threads and log. They leave the most room, and change no rule of the protocol. "Lane" is the smaller change and did as well on hosts, but it left that thread nearly full on one machine.
"Bunches" gained nothing that we could measure once the lanes kept up, so the controller stays as it was.

| calm | before | after |
|---|--:|--:|
| 100 hosts, p50 / p99 ms, one run each; "after" has bunches too, and lost more to tenants | 612 / 882 | 615 / 893 |
| their cores for the batch lanes, and in all | 0.13; 1.13 | **0.16; 1.21** |
| four validators at 100,000 a second, p50 ms, three runs; threads alone | 41 to 42 | 37 to 40 |

So more threads cost 3 to 7% of a calm validator's CPU. With a third down, the totals were 1.23 cores before and 1.22 after. The memory bound grows by 18 MiB.

With under two cores nothing changes. We first raised the log's priority there too. The simulator's test of a flood on half a core then had a p99 of 5.2 s, over its limit of 5.

## What we got wrong

- [An earlier trial](a-needed-member.md) of priorities was noise in the simulator, and we concluded that they cannot help against other tenants. Tenants take whole cores, but priorities still decide who gets the rest.
- We suspected that only some links lagged, and then that the member needed to shed more work. With its lanes read in time, the starved hosts still executed, and their pushes came in time.

## What is left

- The crash itself stalls receipts for 0.6 to 2.7 s, and its first seconds have a p99 of 4 to 7 s.
- If the lanes lag after all, the controller still sees too little of it.
- A host that cannot also execute at the rate sets the pace once it has lost 20 s. The runs above were too short to show that, and the pinned survivor had lost 4 to 11 s at their end.
- The simulator still gives a host one thread for batches.
