# A hundred validators on one machine, and what a batch and a block cost

## The problem

A hundred validators on 32 vCPUs have a third of one each. They carried 4,000 transfers a second
within 2 s, where 16,000 were wanted. [The pace](pace.md) had already stretched a batch interval to
0.8 s and more. That still left 60 to 125 batches a second, each of which costs every validator a
signature and two thirds of a certificate check, and stretching further spends the 2 s on waiting.
Each block cost everyone 300 messages sent and as many received.

## What we built

| a validator, at 16,000 a second for 15 s | before (1b79bfa) | after (a99d5c9) |
|---|---|---|
| batches checked | 1,522 | 229 |
| votes and commit votes sent | 7,346 | 81 |
| pings and pongs sent | 4,785 | 1,594 |
| cores | 0.28, and falling behind | 0.18 |
| p99 | 11,158 ms | 656 ms |

The first run lasted longer than its load, having a backlog to clear. The second also has a cheaper
check of client signatures and cheaper execution, which were made at the same time. With the changes
below and the cheaper check, but before the cheaper execution, one run gave a p99 of 714 ms.

**Pooling (D21).** Everyone hands its transfers to one author at a time, so there are 15 batches a
second and a transfer waits about 100 ms for one instead of 400 or more. The author follows from the
clock, so choosing it takes no message, and disagreeing only costs an extra batch.

**Votes to the leader alone (L8).** In the simulator, with 49 validators 20 ms apart, this added 22 ms
at the median (329 to 351) and, with rarer pings, removed a third of all events.

    tidewater-lab sim --validators 49 --seeds 0 --calm --rate 4000 --seconds 6 --pace 8 --wan FILE

**No huge pages below one core.** An eighth of the machine was the kernel clearing fresh pages, since
each thread's heap grew by 2 MiB at a time. Twelve validators on four vCPUs, one run each way on a busy
machine, peaked at 235 MB with huge pages and 96 without, and took 32.5 and 25.5 µs a transfer. With
16 validators of two vCPUs each at 150,000 a second there was no gain (10.5 and 10.9 µs), so there they stay.

**A slower trickle.** With nothing to order, a hundred validators make a block and ping every two
seconds instead of every second. More would bring an idle network too near the 5 s after which a
validator calls itself cut off. An idle validator went from 2.6% of a core to 1.6%, and to 1.2% where L8 applies.

None of this acts on a loaded network that has CPU. The simulator's 100 validators on the reference
network give the same figures as before, to the millisecond (p50 569, p99 800 ms at 2,000 a second).

## What went wrong on the way

**Pooling alone did not work.** Our first seven runs, at 9,000 to 16,000 a second, had a p99 of 3.6 s
at best, and most collapsed. The machine was shared, by up to two thirds, so we cannot say how much was
the design's. But the metrics showed a loop. Pooling puts the work of a turn on one thread of one
validator, and on a saturated machine that thread gets a small fraction of a core. Parcels were then
overdue, everyone fell back on batches of their own, and the load doubled. So parcels are checked
ahead of peers' batches, authors get more time, and the fallback lasts for one batch. The first
good run came after L8 and the huge pages too, so we do not know each one's part.

**Overload left the pool.** At 32,000 a second one run made 1,646 batches and acked 38%. Queues had
grown large enough to be worth batches of their own, and those used the wide window that was meant
for pooled ones. After 645af1b the same rate had a p99 of 938 ms, but on a quieter machine.

**A validator with every client sent four times the mean,** where three is allowed. We had tried a hot
spot on real processes only with a quarter of the traffic. It had two causes: in its own turn it sealed
two turns' worth, and in a committee of even size validator 0 also takes the turn that is nobody's.
[The fix](bugs/register.md) applies D16's allowance, which gave 1.65 in place of 4.08. The spare turn now goes round too (ed8a500).

**We measured with link-time optimisation off,** to build faster, in three of those runs. The profile
showed that the vector code of the signature checks was then not inlined.

## What it costs

One author holds everyone's transfers for a turn. If it is dead or censors, they wait over 4 s and
then go out in their own validators' batches. With 33 of 100 killed for 12 s at 16,000 a second, all
transfers were acked and the longest gap was 2.1 s. But p99 was up to 6.2 s for those sent around the
crash, and up to 9.3 s while the 33 started again on the same machine. [We came back to that](pooling-under-faults.md).

Above what it can carry, the machine still does less than it could: offered 64,000 a second, it acked
about 21,000. With a third of the machine taken by other work, 24,000 was already too much
(the runs (`git show 57083689:results/one-machine/README.md`)).

## Not built, for real hosts

At 150,000 a second on real hosts, batches cost about 0.6 of a validator's 1.9 cores, and blocks
0.12. These are estimates from the counters of one run (`results/many-hosts/target-3.json` at 77cd891), as
are the gains below.

- **Pooling among neighbours** would halve the batches and save 0.2 core. Each batch would leave in a
  burst twice as large, which [did harm before](pace.md), and the small, remote regions that set the
  p99 have too few validators to gain.
- **Small messages that wait for a lift:** shares to their author, and result signatures to far
  peers, could travel with the next vote. That is a fifth of the small packets and 0.03 core.
- **Fewer than 2f+1 checkers of a certificate** would save 0.12 core, but a QC would then have to
  name its checkers, which changes the safety rules.
- **A longer batch interval** needs no code: 187 ms instead of 125 would save about 0.2 core, for
  31 ms at the median and 62 at p99.
