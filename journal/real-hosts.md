# What a hundred validators on real hosts taught us

The simulator promised 560 ms at the median and 800 at p99. The first run on
50 hosts (`docs/performance.md` at 77cd891) gave 947 and 9,290. Each run below is one run, on hosts
whose speed changed by the minute, and most changed several things at once: the order of causes is our
reading of the metrics, not an experiment. The reports are in
`results/many-hosts/earlier` (`results/many-hosts/earlier` at 77cd891).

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

## What we meant to try next

Latency under liars is mostly the first eight seconds and the backlog that they leave. Fetching a withheld
batch from two signers at once until the silent ones are known, a rate cap that follows the honest
authors' rate, and serving the oldest refused transfers first would each attack that. At 225,000 a second
the loop above returns, so the window of D4 should shrink with the measured round trip.

## The second round

We did the first and the third of those ([fetching](withheld-batches.md), [the backlog](backlog.md)), and
[muted floods sooner](floods.md#muting-was-too-late-and-too-soft) in place of the second. With
[the SDK's check-ups](sdk-failover.md), p99 under liars went from 25 s at 100 validators to 2.5 s at 32 and 3.2 s at 50.
The sizes differ, so that is not a before and after: fifty hosts could not be had when the code was ready.

**The window closed just when it should have stayed open.** After a power loss at 100 validators, receipts came in
pulses: 200,000 in one second, then 5,000, 171,000, 73,000. D4's window is what an author has lately executed, so two
seconds without a leader shrank it to its floor, and it took several round trips to grow again. But a stall of ordering
says nothing about capacity, and batches can be certified all through it. We considered stopping the window's clock
during a stall, which leaves it too small for the dead validators' clients, and a higher floor, which lengthens the delay under
any overload. Instead certified batches do not count while nothing commits and nothing is left to execute (7982394).
With 50 validators the backlog was then gone five seconds after the cut. The SDK changed at the same time, so the gain is not all the window's.
That run at 100 has no report, since we had not synced the lab's own files before cutting the power.

**What is left of the liars' tail is their first two seconds,** in which almost no receipts come. Each flooder still
gets two megabytes to each victim before its dates give it away, through a tunnel that it shares with an honest validator.
We meant to demand credit for any batch far above an author's usual size, and [convict by its header](floods.md#the-first-batch) instead.

**A third that returns is a second burst.** With four validators to a host, their catching up took p99 from 1.8 to 4.5 s.
It should yield to live traffic, and does not yet.

**We spoiled two checks ourselves,** by stopping validators while a host that had only liars was still reading a neighbour's
log (`32-validators/liars-spoiled.json` and `25-hosts/50-liars.json`). Every host must finish a step before any begins the next.

## The third round

Fifty hosts could not be had again, so 5dbe6bc ran with 32 validators (`docs/performance-earlier.md` at 77cd891).

**We spoiled the liars' check a third way.** Our script gave it 100 s, and a host with two liars had to read a remote log,
at about 23,000 entries a second. We ran it again with 220 s without doing that sum, and cut it short again. It needed about 300.

**We had judged that a catch-up need not yield,** from one run in which p99 stayed at 1.9 s. This time it rose to 3.0 s for the
ten seconds after the return. [The limit that we did not build](pooling-under-faults.md#what-is-left) is the next thing to try.

## The fourth round

Fifty hosts could be had at last, for four runs (`docs/performance.md` at 77cd891) of 46c4191. The liars' p99 fell from 25 s to 2.0 s, and the CPU from 1.93 cores to 1.70.

**We prepared for the wrong failure.** The catch-up had just been taught [to yield](yielding-catch-up.md), and the power-loss run never got as far as testing
that: its elections failed for 6 s, and the backlog hid all that followed. No smaller run had a survivor [slow enough](slowest-voter.md) to show it.

**We ran blind.** To save hosts' time we made all four runs before reading any, so a host that lost 2.5 vCPUs or more in three of them was never replaced.
That found the bug, and left nothing with which to measure its fix.
