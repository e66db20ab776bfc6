# Slow log writes did not bring the collapse back

## The question

At 489cae7, six runs with 100 processes (`git show 57083689:results/faults/100-validators.md`) on one machine failed. In them the thread
that writes the log used several times its usual CPU, and we suspected the machine. If slow writes alone can make the protocol collapse, the fault is ours.

## What we tried

We took the fault files of three of the six runs, and added `slow-disk` on every validator from second 1 to second 35. Each run was made once.

**Real processes,** on three cores of a busy machine, with the campaign's load: 8,000 transfers a second for 35 s, and data in memory. Ten validators have as much CPU
each as the hundred had, and 19 have half of that. **Every run acked all 280,508 transfers and kept every promise.** Times are in seconds.

| validators | fault | ms added to a sync | commit | p99 | longest gap | for one client | p99 of the load generator's lateness |
|--:|---|--:|---|--:|--:|--:|--:|
| 10 | `leaders-equivocate` | 0 | 77cd891 | 1.6 | 0.1 | 0.6 | 0.0 |
| 10 | `leaders-equivocate` | 200 | 77cd891 | 12.0 | 5.3 | 5.7 | 0.8 |
| 10 | `leaders-equivocate` | 600 | 77cd891 | 23.9 | 2.5 | 3.8 | 0.1 |
| 10 | `junk-parcels` | 0 | 77cd891 | 12.3 | 0.8 | 1.7 | 0.9 |
| 10 | `junk-parcels` | 200 | 77cd891 | 5.9 | 0.6 | 1.9 | 0.1 |
| 10 | `junk-parcels` | 600 | 77cd891 | 14.4 | 3.9 | 4.0 | 0.6 |
| 10 | `partition-no-quorum` | 0 | 77cd891 | 17.1 | 1.4 | 1.4 | 1.0 |
| 10 | `partition-no-quorum` | 200 | 77cd891 | 19.4 | 1.1 | 1.4 | 0.2 |
| 10 | `partition-no-quorum` | 600 | 77cd891 | 30.1 | 2.5 | 3.2 | 0.0 |
| 19 | `leaders-equivocate` | 200 | 77cd891 | 18.9 | 8.8 | 9.2 | 8.5 |
| 19 | `leaders-equivocate` | 200 | 16b86ab | 25.5 | 1.3 | 3.6 | 7.0 |
| 19 | `junk-parcels` | 200 | 77cd891 | 35.6 | 1.7 | 3.8 | 4.6 |
| 19 | `junk-parcels` | 200 | 16b86ab | 25.0 | 0.7 | 1.5 | 21.8 |
| 19 | `partition-no-quorum` | 200 | 77cd891 | 27.0 | 1.7 | 3.4 | 7.6 |
| 19 | `partition-no-quorum` | 200 | 16b86ab | 34.2 | 0.7 | 2.0 | 15.1 |

**The simulator** of 77cd891, with 100 validators, seed 1, and 500 transfers a second for 35 s. Every run that ended acked all 17,498 and kept every promise.

| fault | ms added to a sync | p99 | longest gap |
|---|--:|--:|--:|
| `leaders-equivocate` | 200 | 2.3 | 0.6 |
| `leaders-equivocate` | 600 | 5.5 | 5.5 |
| `partition-no-quorum` | 200 | 17.0 | 0.5 |
| `partition-no-quorum` | 600 | 21.3 | 0.5 |
| `junk-parcels`, with `--shrink 128` | 600 | 20.9 | 0.5 |
| `junk-parcels` at full size | 200 and 600 | stopped unfinished, after 10 and 4 minutes | |

## What it shows, and what it does not

Slow syncs make everything later, but we saw no collapse. All that arrives during one sync shares the next, so a slow sync costs latency and little throughput.
We changed no code because of these runs.

The closest call was `leaders-equivocate` with 19 validators at 77cd891: 8.8 s without a receipt, where P6 allows 10. That is also the run which broke P6 in the campaign.
At 16b86ab, with the new election, the gap was 1.3 s. One run each is too few to credit the election.

**This does not explain the six runs.**

- `slow-disk` sleeps, and in the failed runs writing *used CPU*. Their reports show it: validators peaked at 0.26 to 0.31 cores, which is all that the machine had, against 0.15 without faults.
  The log's thread took 12 to 49 µs a transfer, against under 3 µs. The thread that receives batches grew with it, and both touch fresh memory. That fits a machine that was slow to provide pages, and does not prove it.
- With 19 validators the load generator shared the cores and ran late. That eased the load just when it mattered.
- Our real committees were a tenth to a fifth of the size, and that simulator charged nothing for CPU.
- We did not try `flood-within-cap`, `all-lose-power` or `partition-one-way`.

The next experiment is 100 processes on a whole machine, with its CPU cut by half in the middle of a run.
