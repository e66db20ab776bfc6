# A hundred validators on a machine that is too small

## The problem

[A hundred validators on 32 vCPUs](a-billion-on-one-machine.md) carried 8,000 to 15,000 of 40,000 transfers a second, and once had no receipt for 10.2 s.
**They still do not carry that load, and campaign-1, campaign-4, limits-17, limits-18 and limits-21 stay open.** We found why, and kept a few smaller changes.

Unless noted, each figure is one run on a virtual EPYC with 32 vCPUs and no IFMA. We had three such machines, A, B and C. C needed 1.8 times as long to compile, so compare only within a machine.

    tidewater-lab bench --seed 71 --validators 100 --wallets 100000 --seconds 15 --deadline-s 10 --rate RATE

## The limit of the hardware

| machine | offered | batch / block ms | cores of a validator | p50 / p99 s |
|---|--:|--:|--:|--:|
| A | 8,000 | 1,000 / 500 | 0.15; 0.16 | 1.17 / 1.93; 1.17 / 1.95 |
| B | 16,000 | 1,000 / 500 | 0.26 | 1.58 / 2.52 |
| B | 10,000 | 600 / 300 | 0.24 | 0.81 / 1.30 |

B had the short horizon that is described below, but it refused almost nothing. So a further transfer costs about 13 µs, and the fixed cost at these intervals is about 0.05 cores.
**40,000 a second would need about 57 vCPUs.** Our guess had been that fixed costs were the obstacle. Without any, this machine would carry 24,000. Nearly half of the CPU goes to the workers, mostly for clients' signatures.

On 100 real hosts at 160 / 80 ms, a validator receives 4,900 messages a second: 1,240 each of votes, commit votes and shares of results, 620 pushes, 190 grants, and 100 each of pings, pongs and delays.
It runs 52 checks for ordering and results (0.09 cores), 175 syncs, and 190 checks of its own clients' transfers. **We cut none of these.**
Gathering the last for 10 ms in place of 2.5 would save an estimated 0.015 cores, and add up to 7 ms.

## The gap of 10.2 s

While anyone was refused, a validator also refused each transfer whose deadline was within the horizon, which is 6 s there. The load ended at 15 s, so the last deadline was at 25 s.
From 19 s all that was left was refused, by idle validators. The last receipt came at 20.6 s, and the SDK gave up on its copies 5 s after their deadline, in its next sweep: at 30.8 s.
That fits the report to the second, but we have no trace of that run, and the gap did not come again in three runs of the old code.

An author with nothing under way now takes any deadline (D1). We did not measure that alone. With it, the longest gap in four runs at 40,000 was 4.9 s.

## What we kept

**The pace (D2).** With four validators on one vCPU, a third of the profile was BLS, in the middle of an overload. Votes go first, so they were never late, and L2 never slowed the blocks.
A validator whose work queues now spaces its batches, and as leader its blocks, by up to 190 ms. That changes nothing where the intervals are longer already.

All that we kept ran against a4ad8b87 in turn, on a very busy machine with IFMA, over the reference round trips, with deadlines of 8 s. The executor was quicker in four of the new runs, so part of the gain is the host's.

| | acked a second: old | new | unanswered: old | new |
|---|--:|--:|--:|--:|
| 4 validators on one vCPU, offered 40,000 | 13,907; 21,781; 17,024 | 15,075; **20,742**; 28,547 | 0; 467; 0 | 0; 4; 230 |
| 16 on two, offered 14,000 | 5,061; 3,292 | 8,715; 5,188 | 3,503; 8,705 | 40; 675 |

The pace acts only in the first row, and the SDK's turns only in the second.

`scripts/campaigns/overload` over the reference round trips, on C and with the short horizon: four validators on one vCPU had a goodput of 95% and left nothing unanswered. Sixteen on two vCPUs had **86%**, and 0.4% unanswered.
**Both missed "normal latency",** after 14 and 15 s: their base loads were 66% and 138% of what that slow machine carried.
On a shared machine the four had 59%. There the executor's cost for a transfer swung between 0.5 and 0.9 µs from step to step, and throughput with it. That may be all that the [75%](goodput.md) was.
We did not measure the light client again. The lab's clients share one address, so a validator takes them for one client, and D1's reserve cannot favour the light one. That is by reading.

None of the next four was measured alone on real processes.

- **The Rust SDK asks fewer busy validators.** Each of 100 clients asked each of 100 validators again after every pause, and surveyed those that were quiet. Ending those surveys and spacing the polls cut the expired transfers of `starved-liars-100`, with the short horizon, from 16% to 1.7%.
- **Polls (C9) are further apart** with long intervals. In one overload a validator received 8,000 messages of polls, and 11,000 of votes.
- **The lab's generator** handed over one millisecond's transfers for each turn of its task, so on a full machine it never caught up. Its median lag was 0.6 to 4.9 s in five runs, and then 0.1 and 0.5 s.
- **`/ready` shared one thread with `/metrics` and `/status`,** which wait for the ledger's lock and the disk. Those now wait elsewhere. This is one way for `/ready` to fall silent on starved cores. We did not repeat the outside check, so **its gap of 18.8 s is still untraced.**

## What lost

**A short horizon** (`git log --grep "Keep the horizon short"`). At these intervals the horizon is 6 s, so an overloaded transfer waits 5 to 7 s, and about a third of what was ordered brought no receipt. We tried 3.25 s, which is the formula of large machines.

| | long | short |
|---|--:|--:|
| offered 40,000, acked a second | A: 5,610; 11,909. C: 6,510 | B: 10,392; 14,778. C: 12,098 |
| on 8 vCPUs, offered 16,000: the longest gap | A: **12.8 s** | B: 6.2 s |
| `handovers-liars` on C: acked | all; one client waited **12.7 s** | **75%** |
| `replay` on C: acked | not run | **96.6%** |
| `liars` on C | not run | held |
| simulated `starved-liars-100`: expired | none | **1.7%** |
| simulated `starved-dead-leader-300`, before the last mends: expired | not run | **18%** |

It wins without faults, and loses with them. Liars make a batch take longer than the short horizon, so windows limit the rate, and refusals come twice as often. Three intervals of each kind in place of four still let 7 of 17,462 expire.
The next attempt should size a window by the time that batches really take when no work queues.

**Later bundles** (the same commit). A batch is late after 2 s at most, so under overload nearly every batch got a bundle: a validator signed 450 in a run. With the horizon as the limit it signed 260, and carried no more.
The simulated liars' p99 fell from 40 to 31 s, but their median rose from 15 to 19 s. Two such waits would no longer fit P6, so we took it back.

## Memory

We made no new attempt. Of the least bound of 12,740 MiB, ids, claims and results are 6,330. **Without them it would still be 6,410,** of which peers' queues and frames are 3,270, accounts 1,406 and clients 1,037.
So 4,096 needs ids and claims on disk, and also smaller frames, and less for each guest and connection.

## Marks

Two marks of `scripts/campaigns/fault-campaign` excused a gap of any length. `handovers-liars` with 100 validators may now have 15 s (seen: 12.7), and `overload` under 20 s (seen: 15.1).
The test of limits-17 would have called the bug gone once the mean of eight seeds held, even if the one seed of 0ee91255 did not. Now all eight must hold.
