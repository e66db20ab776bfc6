# Slow hosts: snapshots, priorities and the leader

## The problem

On [the second visit](holding-the-target.md) to 100 hosts, p99 was 957 to 1,001 ms. An hour earlier, on quieter hosts, it had been 794.
We had blamed the neighbours. Each validator's own figures from those runs showed that we could do something about it:

- **p99 was about 860 ms, except during a snapshot.** Every 10 s it rose to 1,000 to 1,260 for several seconds. On slow hosts the `execute` stage averaged 30 to 50 ms, and on quick ones 4.
- **The lead went from one slow host to the next.** Leaders 34, 35 and 36 took 12 to 14 ms for each job of making certificates, and certificates waited 160 to 170 ms for a block.
  When the quicker 37 led, those figures were 3.5 ms and about 100 ms, on the same hosts.

To try remedies cheaply, we used 16 hosts of 4 vCPUs across the reference network, at 150,000 transfers a second with intervals of 26 and 80 ms.
Each then checks as many certificates and moves as many bytes as one of 100, and is as busy. The variants were switches in one build, which we did not commit.

## Snapshots starved the executor

The executor releases the ledger's lock after each batch, so that readers need not wait for a whole block. The snapshot took the lock each time, for a chunk of 14,000 accounts,
on a thread of the lowest priority. So execution advanced one batch for each chunk. Now the executor keeps the snapshot out for a whole block.

| 16 hosts, one figure a run | p99 ms | lag of execution during a snapshot, ms |
|---|---|---|
| before | 915, 879, 888 | 190 to 210 |
| no snapshots at all | 792 | (85, which is one block) |
| **the snapshot waits for the block** | 794, 781, 800 | 120 to 140 |
| the same, and written past the page cache | 841 | 135 to 170 |

The last two runs of the third row also had the new choice of leader. Our first guess had been the disk, and the last row says that it was not.

## Priorities

With 20% of the host idle, threads still waited two to three times as long as they ran. Votes and execution had the same priority as the threads that move 75 MB/s each way.
They are short and each is needed, while a batch has the whole commit to reach the disk.

| 16 hosts, with the snapshot mended | p99 at 150,000/s | p50 / p99 at 230,000/s |
|---|---|---|
| neither change | 879 to 915 | 1,099 / 2,333 |
| the old priorities | 781 to 800 | |
| **niceness 3 for checks of blocks, 5 for payload, 10 for checks of batches** | 724, 825, 813 | 771 / 1,310 |
| the same, with short time slices for votes and execution | 760, 796 | |
| the same, with `SCHED_IDLE` for checks of batches | (663, 684) | 722 / 1,153 |

At 150,000 the gain is within the noise, though the `execute` stage fell from 13 to 16 ms to 10 to 12 ms in every run. At 230,000 there is one run each, and the gain includes the snapshot's.
The two runs in brackets lacked the farthest client through a fault in our script, so they look better than they are. In these trials the snapshot had niceness 15.
We kept 10, because it holds a lock that the executor waits for.

`SCHED_IDLE` seems best, and we did not take it. Any other busy process on the machine would then stop a validator from signing batches.

## The leader checked most batches twice

The leader makes each certificate from the shares, and the author sends it one too. A quick leader has usually finished its own by then. A slow one had both in flight, so the further behind it fell, the more work it had.
Now its sums go unverified into the same queue as the authors' certificates (D9). In the simulator, with 100 validators and the lead held on one host:

| leader | | cores for checks | wait for a block, ms | p50 / p99 ms |
|---|---|--:|--:|--:|
| slow (×1.22) | before | | 353 | 783 / 2,227, and deposed |
| | dropping the shares once the author's certificate is verified | 0.97 | 289 | 820 / 1,241 |
| | **one queue** | 0.62 | 188 | 741 / 922 |
| | one queue, and shares sent half as often | 0.63 | 186 | 731 / 918 |
| quick (×0.80) | before | | 101 | 661 / 859 |
| | **one queue** | 0.41 | 120 | 680 / 861 |

That is one seed each, of 8 s; the quick leader's earlier run had 12 s and the old priorities. The queue starts a check only every 10 ms, so **a quick leader loses 10 to 20 ms.** We accepted that for the tail.
Sending shares less often gained nothing that we could see.

## Choosing a quick leader

A validator's claim to the lead was its distance, and the best placed took turns. Now the claim also counts eight times what it takes to verify one QC, a job that every validator runs for each block.
On the 16 hosts that was 2 to 3 ms on quick ones and 4 to 6 on slow ones. In the simulator's seed 7, the slow leader handed over after 2.6 s, and p50 fell from about 740 to 670 ms.
The price is a few more handovers, each of which delays a fraction of a second's transfers by about 150 ms. The 16 hosts showed no gain from this, since a leader of 16 has little more to do than the others.

## A test that this upset

With the new choice of leader, seed 1 of `leaders-stretch-patience` had a p99 of 3.015 s, where the limit is 3. A liar had won the election with an empty candidate, and then had a whole timeout.
L5 deposes such a winner at once only for certificates that were announced a window before the TC, and in the first election of an attack few are.

We weighed two rules that would have ended this attack at once: no margin for a winner that ignores pings, and demanding the certificates in its very next block.
Either would only have made our adversary look harmless, since a real one would answer pings, or send no block. What does hold against any liar is that a new leader needs three message delays, not four.
So an announced certificate now gets a fifth less time (L4). Misses fell from 13 to 9 of 400 seeds, and eight runs of `hosts-third-returns` with honest winners did not change at all.
