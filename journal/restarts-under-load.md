# Restarts under load: the stop costs more than the return

## The problem

With 7 validators at 60% of their capacity, a killed leader's return gave a worse second (3.5 s) than its death (1.2 s), and a rolling restart gave 3.7 s. We expected to find a member that takes clients, the lead or checks before it has caught up.

## What real processes showed

One run each, on a machine of 32 vCPUs, with data in memory. The calm seconds of these runs had a p99 of 0.5 to 2 s too, so only large differences count.

| 7 validators | transfers a second | fault | what we saw |
|---|--:|---|---|
| on six cores in all | 31,000 | the leader is killed for 8 s | The p99 rose to 4.6 s two seconds *before* the return, when the first cut was due, and stayed. The six cores were full. |
| on three each | 100,000 | the same | No second stood out. |
| on three each | 100,000 | another is killed for 10 s | The median rose from 0.2 to 0.7 s at the *death*, and stayed there for 20 s. The return changed nothing. The member was ready after 4 s. |
| on three each | 100,000 | all are restarted, one every 5 s | The median stayed near 0.8 s from the first stop on. The largest bank's wait grew to 9.7 s. |

So the first finding came from validators that share their cores, and from the cut. A return is cheap: the member refuses clients (C5) and makes no claim to the lead (L3) until it has caught up.

**The stop was dear.** A member that was about to stop was still named as a checker. When it went, its batches were late, and every author became cautious for 30 s (D8): five checkers of seven, in place of three.
In a rolling restart that never ended. The simulator counted 39% more checks of signatures than without restarts.

## The decision

Peers count a member as [slow](../docs/ordering.md) (L12) while it makes no claim to the lead, or claims a lag of over a ping interval. It is then named last as a checker, and gets no parcels.

| option | verdict |
|---|---|
| The member reports a long delay | Not built. The quorum's delay would take that for true when many start at once, and the average would keep it slow for 15 s. |
| A new message | Not built. The claim says the same already, and a stop waits until all have heard it. |
| Shorter caution after a checker has died | Not built. Liars could then fall silent again and again. So a crash still costs 30 s of more checks. |

It is the only change between these columns. Both have the drain before a stop (C12). They are simulated starved hosts with unequal banks, and each stop lasts 2 or 3 s.

| | before | after |
|---|--:|--:|
| 31 validators at 150,000, in waves of a tenth; two seeds: p99, s | 1.03; 1.06 | 0.91; 0.97 |
| the worst second's p99 from the first stop on, s | 1.55; 1.56 | 0.98; 1.13 |
| the longest wait, s | 2.3 | 1.7 |
| 7 validators at 48,000, one every 5 s; nine seeds: checks of a validator, a second | 454 to 477 | 317 to 368 |
| their p99, s | 1.3 to 1.9 | 1.3 to 2.3 |

Among seven, the waits did not improve. In the worst seed, the lead went to the slowest host for 5 s.

## How long a restart takes

At 100,000 a second with 4 million accounts: 0.5 s to stop and open the folder, 0.9 s to load the state, and 0.9 s more until it is ready. Over the reference round trips, that last part takes 2.1 s.
Among 31 simulated hosts at 150,000 a second, three that were away for 20 s were ready after 7 to 12 s. We changed nothing there.
