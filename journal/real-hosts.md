# What a hundred validators on real hosts taught us

The simulator promised 560 ms at the median and 800 at p99. The first run on
[50 hosts](../docs/performance.md#on-50-hosts) gave 947 and 9,290. Each run below is one run, on hosts
whose speed changed by the minute, and most changed several things at once: the order of causes is our
reading of the metrics, not an experiment. The reports are in
[`results/many-hosts/earlier`](../results/many-hosts/earlier).

## Without faults

| run | what had changed | p50 / p99 ms | cores |
|---|---|---|---|
| `first` | | 947 / 9,290 | 2.15 |
| `second` | 40 checkers; shared certificate checks; slow validators drop useless checks and turn clients away; a pool for urgent checks | 1,035 / 2,968 | 1.87 |
| `third` | the pace all but fixed at 1; larger first TCP windows; freed memory kept | 787 / 1,051 | 2.07 |
| `fourth` | leaders keep their tenure; batches go to far peers first; freed memory returned again | 879 / 1,411 | 2.03 |
| `fifth` | the committee's pace; the leader is spared clients' signatures | 823 / 1,267 | 2.11 |
| the next three | a pace of 1.25 with four cores; checkers at lower priority; the worst host replaced | 718 to 747 / 870 to 967 | 1.94 |

The violations in `first` are ours, not the system's: some hosts read their logs back while others
were still sending. Later runs wait for all.

**The tail was the slowest validators' own clients.** A quorum does not wait for a slow host, but its
clients do, since a receipt needs the local execution. It now refuses them as soon as most validators
are 200 ms ahead (C5), and stops checking batches that are already proposed.

**The first seconds were TCP's.** Connections spent up to 3 s limited by a receive window that was
still opening, and with little capacity to spare the backlog lasted another ten.

**We were wrong that a leader should leave as soon as it looks worse than the best.** Leading is a load,
so every leader soon does. The round number showed about four handovers in half a minute, and each
stalls the pipeline for a round trip.
Holding on then showed the opposite fault: in `fourth` a leader on a slow host stretched its blocks
sixfold, and the median fell by 300 ms in the second that it handed over. So the
[pace](pace.md) is now the committee's, and a validator that is shorter of CPU than most ranks lower.

**We were wrong that more batches must mean less waiting.** At 1,000 batches a second the leader's host
was saturated, and ordering took 186 ms. At 800 it took about 100, and everyone saved 0.17 core.

**Remote authors seal more often** (07d99cc), since theirs are the slowest receipts. In the simulator
that moved p90 from 637 to 624 ms and p50 from 549 to 555, and left p99 at 747, which there belongs to
the start of the run. On the hosts Brazil's p99 is now no worse than other regions'. That is weak
evidence, and we made no run without it.

## With faults

| run | acked | a second | failed rounds |
|---|---|---|---|
| `first-liars`, offered 120,000 | 98.8% | 63,000 | 8 |
| `second-liars`: flooders muted, silent peers asked last | 92.4% | 86,000 | 10 |
| `third-liars`: the two changes below | 98.2% | 117,000 | 2 |
| `power-loss-first` | 92.4% | 76,000 | 14 |
| `power-loss-second`: the same two, and the pace of 1.25 | all | 150,000 | 1 |

These had deadlines of 20 or 25 s. The final run with liars had the usual 50 s, which is part of why it
acked everything.

Both faults ended in the same loop, and the simulator, which has no CPU and no shared tunnel, had never
shown it. A stall leaves a backlog. Every author sends its backlog at once. Votes queue behind it, the
leader looks late, an honest leader is deposed, and that is another stall. Two changes broke it (9f24eb4,
a656cd2):

- An author has at most a round trip's worth of its rate cap on its way to a quorum (D4), so a slow
  network slows the authors.
- A leader gets three times the patience when no voter can be spared, or when two have just failed (L4).

The second has a price: liars who arrange either condition can drag for 2.25 s instead of 0.75. When we
built that adversary the price proved higher, and the time is now [rationed](stalling-recoveries.md).

## What we would try next

Latency under liars is mostly the first eight seconds and the backlog that they leave. Fetching a withheld
batch from two signers at once until the silent ones are known, a rate cap that follows the honest
authors' rate, and serving the oldest refused transfers first would each attack that. At 225,000 a second
the loop above returns, so the window of D4 should shrink with the measured round trip.
