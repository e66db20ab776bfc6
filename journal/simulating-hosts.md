# A simulator that sees what real hosts see

## The problem

With 100 validators at 150,000 transfers a second, real hosts gave a median of 770 to 810 ms and the simulator
550. Under forgers the hosts carried a fifth less than was offered, and the simulator showed nothing. It had no CPU,
and its clients were not the SDK. So each finding cost a run on 100 hosts, and was answered with one more rule.

## The options

**How to reach the real rate.** A hundred validators execute 450 million transfers in half a minute, and their disks would hold 225 GB.

| option | why or why not |
|---|---|
| run every transfer | hours for each run, and the disks do not fit. Not built |
| replace the ledger and the store with their costs | quick, but no answer could be checked. Not built |
| **let one transfer stand for 32** | the real code runs, and every receipt is verified. 25 s take about 4 minutes and 7 GB |

Drawing the smaller load directly would make batch sizes vary far more than they do. So the simulator draws the real
load, and makes every 32nd payment of each client. The profile of a run is flat. Most of the time goes on the
660,000 messages a second, so a weight of 64 saves only about a quarter.

**How to know a job's cost.** A table of jobs would be wrong after the next change to the protocol. Instead the
stand-in signatures count what each job signs and checks, and only those operations have prices. Execution
before the commit arrived the same day, and needed one new number.

**How threads share cores.** We fitted to the even load only: the threads' CPU time, the stages and the latencies of four runs of 77cd891.

| model | certify | order | commit | execute | sign | p50 / p99 ms | the core thread waits, in cores |
|---|--:|--:|--:|--:|--:|--:|--:|
| hosts, four runs | 236 to 309 | 140 to 181 | 228 to 239 | 24 to 35 | 54 to 59 | 766 to 808 / 1,058 to 1,522 | 0.34 to 0.38 |
| any idle core takes a waiting thread at once | 227 | 128 | 225 | 12 | 49 | 667 / 780 | 0.18 |
| only after 8 ms | 239 | 143 | 236 | 17 | 53 | 706 / 828 | 0.26 |
| and neighbours take 8% | 247 | 128 | 244 | 16 | 56 | 730 / 934 | 0.34 |
| and neighbours take 12% | 262 | 149 | 255 | 17 | 60 | 807 / 1,083 | 0.36 |

We took 10%, and changed nothing after that. Hosts of steady speed have no tail at all: the p99 comes from
hosts that are slow for a few seconds. [Earlier runs](../docs/performance.md) had shown the worst of 50 hosts losing 3 of
its 8 cores, and the tenth worst 1. An exponential distribution fits both.

The pools of workers still wait too little: verifiers 0.5 cores against 1.1 to 1.3, and checkers 0.9 against 1.5 to 1.7.

## Predictions

These ran the protocol of ba834d8, which is that of 77cd891, with a copy of the node's pacer. One run each, with seed 0.
Runs marked † had a weight of 64, and those with ‡ also lasted only 12 to 18 s.

| run | hosts: a second, p50 / p99 ms | simulator | p50 |
|---|---|---|--:|
| even load, which was fitted; seeds 0, 1 and 2 ‡ | all, 766 to 808 / 1,058 to 1,522 | all, 1,099 / 1,457; 765 / 1,154; 818 / 1,117 | |
| pace 2 ‡ | all, 849 / 1,266 | all, 761 / 931 | −10% |
| a fifth at one validator ‡ | all, 792 / 2,255 | all, 769 / 1,288 | −3% |
| 250,000 a second | 246,000, 1,864 / 3,299 | all, 1,252 / 1,813 | **−33%** |
| forgers | 122,000, 3,445 / 9,798 | 112,000, 4,444 / 10,263 | **+29%** |
| forgers, pace 2.5 † | 129,000, 3,486 / 6,562 | 117,000, 4,247 / 9,906 | +22% |
| forgers, windows tripled, on the quickest hosts † | 139,000, 1,846 / 7,078 | 113,000, 5,103 / 12,468 | **+176%** |
| even load, windows tripled, on the quickest hosts ‡ | all, 681 / 854 | all, 1,146 / 2,078 | **+68%** |
| *runs without a report, with a load of our own* | | | |
| the best-placed third goes and returns | all, 1,567 / 1,700 to 4,100 | all, 1,427 / 1,600 to 4,500 by the second | −9% |
| bursts | all, 1,074 / 3,101 | all, 927 / 1,962 | −14% |
| unequal banks | all, 989 / **10,846** | all, 840 / **1,467** | −15% |
| a step from idle | p99 1,200 to 3,500 at first | p99 1,100 to 2,300 at first | |
| a heal after 15 s | **185,000** afterwards | 215,000 for 8 s, then **280,000** | |

So six of ten medians are within 25%, and forgers and a missing third are as bad as on hosts. The misses:

- **Unequal banks are not bad.** With the large bank on the slowest host, that host refuses as "behind" and "busy", as the real
  one did, but p99 is only 1.8 s. On hosts the client fell behind. The old SDK sent one gRPC message for each transfer that
  it spread, and the simulator has neither that cost nor a queue in the client.
- **High rates are too cheap:** 250,000 a second, bursts and the heal. Probably we gave too much of the kernel's
  time to packets and too little to bytes. One load cannot tell the two apart. There is also no TCP that must open its window.
- **A bare quorum is too dear.** Without neighbours, the forgers' run has nearly the hosts' stages (certify 494, order 162,
  commit 465, against 538, 179 and 478). With them it has 815, 492 and 723. Our worst host of 67 is probably worse than the real one.
- **The quickest hosts** used 8% less CPU than those that we fitted, and we did not adjust for it. In both of those
  predictions, and in seed 0 of the even load, the lead also fell to hosts that could not keep up with it (see below).

## Why the bad runs are bad

**Forgers, and a third down.** With the newer protocol we tried the faults one at a time, on the same 33 validators:

| the 33 | p50 / p99 ms, in the first 8 s |
|---|---|
| lie to clients | 860 / 1,443 |
| forge | 1,282 / 3,969 |
| crash | 1,550 / 3,514 |

So forgeries cost little. What costs is the bare quorum. Each certificate, QC and commit then waits for whichever host is
slowest at that moment, and that host may no longer skip checks. The mean host has over a core to spare, which is why
CPU had seemed not to be the cause. Meanwhile each author has half as much again to send, 1.13 MB/s, and D4 allowed it
620 KB on the way. That is enough only while a certificate takes under 550 ms. Beyond that, validators refuse, SDKs send copies,
and a backlog grows. A wider window alone only lengthens the slow host's queue. Fewer batches and blocks shorten it:

| batch / block interval, ms | even load: p50 / p99 ms, cores | forgers: a second, p99 ms |
|---|---|---|
| 125 / 62 | 680 / 1,115, 1.59 | 124,000, 5,702 |
| 180 / 62 | 689 / 877, 1.41 | 134,000, 3,410 |
| 180 / 90 | 684 / 870, 1.33 | |
| 250 / 62 | 776 / 1,359, 1.28 | |
| 250 / 90 | | 146,000, 3,256 |

**The third's return, bursts, 250,000 a second and the heal** look alike. The slowest third of the hosts are saturated, and a
certificate takes 330 to 940 ms instead of 240. In the heal, SDKs also sent 1.6 million copies. We did not take these apart one cause at a time.

**The step.** Our runs begin with a leader that was drawn by lot and hands over after 2 s, so they show a slow start for a reason
that hosts may not have had. One real cause did show. An author's first window was *divided* by the pace: with batches every 250 ms the even load was refused for its first 9 s.

**The leader,** which no report had shown, since reports give the mean validator. It started a check as soon as one certificate
waited, and so paid a check's fixed cost for nearly each: 1.07 cores, against a voter's 0.45. On a host of middle speed the wait for a block
rose from 130 to 460 ms for a whole run. It now starts checks at most eight times a block. With a spacing of 8 ms, in two seeds, that wait fell
from 143 to 109 ms and from 153 to 118, and the median by 27 and 41 ms. Hosts have not confirmed this yet.

## What it predicts for d31ffbc

Before any run of that code on hosts, with intervals of 160 and 80 ms, a weight of 64 and seed 0:

| situation | a second | p50 / p99 ms | target |
|---|---|---|---|
| `hosts-loss`, 12 s | all | 706 / 930 | met |
| `hosts-heal` | 255,000 afterwards | | met, but the old code's prediction was 40% too high |
| `hosts-third-returns` | all | p99 1,776 while down, and up to 2,956 after the return | missed |
| `hosts-liars`, 18 s | 131,000 | 2,361 / 5,241 | missed |
| `hosts-capacity-third-down`, 15 s | 187,000 | 2,263 / 6,277 | missed |

The predictions for 300 validators (`git show 0ee91255:docs/simulator.md`) are from the same commit, with weights from 4 to 64. In those runs
the SDK sent a second copy of most transfers, because a normal wait was longer than it would ever wait.

## What we guessed wrong

- That a fair share of four cores would give the waits that hosts show. It gave a third of them.
- That forged signatures were what slowed the forgers' run.

## The fitted costs

**Threads.** A host runs the node's threads with the node's priorities. Each core has its own queue of threads,
with time slices of 3 ms. An idle core takes a thread from a busy one after 8 ms. Its checkers sign old blocks again, for which the node has threads of their own.

**Speed.** The slowest host takes twice as long as the quickest for the same work. Other virtual machines take
10% of a host's time on average. That share is drawn again about every 2 s, and may reach 50%.

**The network** uses the host's cores too. All lanes pass through one tunnel thread, as on the hosts that we
measured, and share one uplink. Frames that wait together for one peer on one lane cost one packet.

**Weight.** One simulated transfer stands for 32 real ones (`--weight`). It costs as much CPU and bandwidth as
they do, and the limits in bytes shrink to match. Batches, votes and blocks are as many as in a real run.
It also counts as that many in a group of clients' signatures that are checked together.
Keep the weight below the number of transfers in a real batch.

**Costs,** for a host of middle speed. They are in [`costs.rs`](../lab/simulator/src/host/machine/costs.rs).
Signatures are counted as the code makes and checks them, so a change to the protocol changes the cost by itself.

| work | µs | fitted to |
|---|---|---|
| make a BLS signature | 190 | the threads' CPU time in runs with 100 validators and an even load |
| check BLS signatures | 900, and 570 each | the same |
| check clients' signatures | 150, and 4.4 each | the same |
| an input to the core | 11 | the same |
| send a packet; receive one | 13, and 0.6 a KB; 13, and 1.25 a KB | the same |
| write to the log | 250, and 1.45 a KB | the same |
| execute a block | 200, and 0.71 a transfer | the same |
| a packet in the tunnel | 22, and 1.2 a KB; 130 to wake it | [a trial between two hosts](congestion-control.md#the-tunnel) |
| a packet in the kernel | 24, and 2.2 a KB | what else the hosts were busy with. The split between packets and bytes is a guess |
| the load generator | 8.5 a transfer, and 0.1 core | its CPU time on one machine |

## Growth

    tidewater-lab sim --validators N --seeds 0 --calm --rate 2000 --seconds 4

At this rate the committee already makes as many batches as it ever will, so all but the payload is
what it would be under full load. The payload adds the whole load, 75 MB/s at 150,000 transfers a
second, to what each validator sends. One run each, on the reference network, at e5d6ba1; the last
row is 3 s long, at a9d789a, and took 20 GB. Rates are averaged over the run and its drain.

| validators | latency, p50 / p99 ms | blocks a second | mean MB/s sent, without batches | busiest sender, MB/s | BLS a second and validator: signed / checked / summed |
|---|---|---|---|---|---|
| 4 | 414 / 445 | 38 | 0.4 | 1 | 945 / 829 / 1,394 |
| 16 | 498 / 649 | 31 | 0.6 | 3 | 907 / 701 / 1,940 |
| 100 | 584 / 816 | 17 | 1.3 | 12 | 859 / 603 / 3,946 |
| 301 | 720 / 961 | 7 | 1.3 | 33 | 817 / 555 / 4,164 |
| 1,000 | 1,264 / 1,982 | 2 | 1.4 | 233 | 792 / 503 / 4,312 |

Signature work and mean traffic stay flat, because batches and blocks are spaced by the size of the
committee. Latency pays for that, and passes a second at p99 a little above 300 validators. What
breaks next is the leader, which sends every certificate to everyone.

That table has ideal hosts. These are the predictions for 300 validators on small hosts, with two seeds each.
They too are of older code, and a real network [may no longer set](../docs/spec/amendments.md#parameters) such long intervals:

    tidewater-lab sim --validators 300 --seeds 0..2 --hosts --cores 2 --rate 30000 --seconds 12 --warm-up 6 \
        --batch-interval-ms 1000 --block-interval-ms 500

| cores | a second | batch / block interval, ms | p50, ms | p99, ms | cores used: validator, host |
|---|---|---|---|---|---|
| 2 | 30,000 | 1,000 / 500 | 1,650 and 2,390 | 2,580 and 4,180 | 0.7, 1.3 |
| 1 | 5,000 | 2,000 / 1,000 | 2,820 and 3,080 | 4,430 and 5,300 | 0.25, 0.6 |

The leader's host is the limit here too: the worse run of each pair had a slow host as leader. With the intervals that
are the default for 2 cores, 680 and 340 ms, no leader kept up, and only 22,000 a second were carried.

With 1.3 vCPUs for each validator, [real hosts](the-first-target.md) were a little quicker than the second row: 2.3 s at the median.
On hosts that left each only a quarter of a core, an earlier version [stopped giving receipts](bugs/register.md#open-300-validators-on-starved-hosts-stopped-giving-receipts), which the model had not predicted.
The first row was never tried on real hosts. Do not plan a network of over 100 validators on these predictions alone.
