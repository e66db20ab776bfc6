# Three visits to a hundred hosts

[Performance](../docs/performance.md) has the table of the third visit. This is how we got there.

## The first visit

Commit 39da417, one run each, with 20 to 38 s of load. Commit ace95a6 holds the reports of this visit and the second, in `results/many-hosts`.

| run | p50 / p99 ms | |
|---|--:|---|
| even load | 618 / 794 | 1.44 cores |
| 33 forge; 350 ms of the rate cap may be uncertified | 1,575 / 3,250 | 360,000 refusals, and one failed round |
| the same seed, with 700 ms | 1,195 / 1,950 | 23,000 refusals |
| 33 withhold, flood, lead slowly and lie (700 ms) | 954 / 2,406 | |
| unequal banks, with a burst of 2.5 times | 746 / 1,952 | p99 about 960 outside the burst |
| the best-placed 33 lose power (700 ms) | 1,266 / 2,687 | 1.6 to 1.8 s while down |
| a heal after 15 s (700 ms) | | 190,000 to 260,000 a second |

The simulator had preferred the narrow window, and the hosts the wide one, which we took. That is one pair of runs, and only the narrow run lost a round, so it overstates the gain.

## The second visit

Commit 3a4ac21.
We expected the even load to meet its target again, and it did not: 675 to 726 ms at the median. These hosts lost more to their neighbours, and 77cd891 was slow on them too.
The validator's CPU also rose, from 1.44 to 1.55 cores. Epochs had been added in between, and we cannot say how much of the rise is theirs.

The stage that varies most is the wait from certificate to block: 83 ms on the first visit, and from 122 to 224 ms in even runs of the second. Half a block interval explains 40.
The leader sums and checks every certificate, so we suspect that it lands on a slow host and stays. We did not record who led. That is the first thing to look at next.

The first run on freshly started hosts has the worst first seconds, in both visits. We guess that the virtual machines fetch their memory on first use.

## The third visit

Between the visits we read each validator's own figures, and [mended what slow hosts cost](slow-hosts.md): snapshots, the threads' priorities, and the leader.
We also mended [uneven loads under faults](uneven-loads.md) and [the return of a third](a-third-returns.md).

| p99, s | second visit | third, 25dc094 |
|---|--:|--:|
| 77cd891 at the even load, which shows how good the hosts were | 1.19 | 0.87 |
| even load | 0.99 | 0.80 |
| bursts | 2.5 | 1.5 |
| the worst of the unequal banks | 2.4 | 0.97 |
| 33 forge; 33 withhold and lead slowly | 2.0; 2.1 | 1.5; 1.6 |
| 33 return | 3.2 | 1.6 |
| 250,000 a second | 4.8 | 1.4 |

**Much of that is the hosts.** Against 77cd891 on the same hosts, the even load's p99 was 0.83 on the second visit and only 0.92 on the third. Our changes were aimed at slow hosts, and these had few.
What we can credit to them is that snapshots no longer show in the p99 of each second. The one slow second in each even run, at 860 to 930 ms, is now the leader handing over at the end of its tenure.

This time we wrote to each machine's memory first, and began with the run that rotates keys. Its first seconds had a p99 of 1.1 s, where the first runs of the other visits had 1.5 and 2.5.

## Designs that we weighed and did not build

- **CUBIC for votes.** Between two idle hosts 237 ms apart, each BBR connection stalled for 120 to 170 ms about every 10 s, when it measures the path. CUBIC had no such stalls.
  A quorum of 67 among 100 hides them, but a bare quorum cannot. With 1% loss and ordinary packets, though, CUBIC could not carry a leader's proposals, by our arithmetic.
- **Remembering the hash of each batch header** that a validator has signed itself would save about 0.03 core, and checking certificates with equal signers together about 0.06. Both are estimates.
- **One signature for many batches.** If each validator signed a list of the batches that it has stored, once for each block, nearly all BLS work for batches would go: about 0.5 core.
  A batch would no longer have a certificate of its own, which changes every format and the audit. It is the only idea that we have for 1.3 cores at today's latency.
