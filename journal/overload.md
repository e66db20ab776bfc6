# Overload: how much to admit, from whom, and when to pass it on

## The problem

At three times capacity we want explicit refusals, 90% of capacity as goodput, no starved client, and
normal latency 10 s after the end. Capacity is not known: it is the rate cap on a large network, and
CPU, disk or execution on a small one.

A fixed window cannot do that. One that carries the target over a wide-area network holds some 40 s
of work for 100 validators on a single machine. So an author's window is what it has *executed* of
its own in the last 2.5 s, plus a little. That was reasoned, not compared with alternatives. The rest
of this page is what the simulator then showed:

    tidewater-lab sim --validators 16 --seeds 0..2 --situation overload

At the time that situation divided the limits by 1,024, so each validator could author 24 transfers
a second. Its clients send a transfer elsewhere after 1.5 s without an answer.

| version | goodput | light clients acked | latency p50 / max |
|---|---|---|---|
| first (92fff12) | not measured: the log was still growing at the end | | 3.5 / 47 s |
| a declined transfer keeps its age; queue sized by throughput | 0.51 | 0.85 | 2.5 / 18 s |
| hand off for lack of room only if busier than the mean | 0.66 | 0.95 | 2.1 / 16 s |
| that mean over 2 s, not 0.5; one parcel at a time after a decline (3d80edf) | 0.95 | 0.98 | 1.6 / 10 s |
| a bound on the queue for newcomers too | 0.90 | 0.96 | 1.4 / 5 s |
| bytes and transfers capped apart; no least batch size (4 seeds) | 0.89 to 0.91 | 0.94 to 0.95 | 1.4 / 5 s |
| admission by what each client has lately had (031268f, 4 seeds) | 0.94 to 0.95 | 0.98 | 1.1 / 5 s |

## What we learned

**Handing off made an even overload worse.** We had assumed that declining was cheap, so a
validator could always try. But whoever had not just declined got everybody's excess at once, on the
lane that batches need, and the bytes handed off were nearly three times the bytes authored.

**Repeats cost goodput.** A transfer that waits past its client's patience is sent again and takes a
second place in a batch. We expected
a tighter bound on the queue to help for that reason. By itself it lowered goodput.

**A short queue cannot be fair by itself.** Fair queueing tells clients apart by what they have
queued. With a dozen places and dozens of clients trying one validator after another, each looked
like a newcomer. We tried the cap on small transfers as the culprit first, and it was not. The
validator has to remember who has been served.

**At 100 validators it has to remember refusals too.** There the last row gave 0.88 and 0.90 (limits
divided by 128, seed 0). A heavy client is accepted so seldom at any one validator that it looks light.
Counting everything that it offers would let a client that offers less starve it, so refusals raise a
client only to the mean (1df7a21). That gave 0.94 and 0.985, and normal latency 10 s after the end.

## On real processes

The simulator has no door, and there a signature costs nothing. On real processes the door was where
overload did its harm. Four validators shared one core, which carries about 12,000 a second, and were
offered 36,000 for 10 s, with deadlines of 8 s. The first two rows ran at the same time on two cores of a
busy machine; the second also has some unrelated later changes. The last had 40,000 for 10 s.

| version | receipts a second in the burst | worst second after it | wait at the door | refused as late, after their check | refusals for each transfer |
|---|--:|--:|--:|--:|--:|
| before (2a863ea) | 8,200 | 762 | 1,508 ms | 162,000 | 1.8 |
| the door sheds from the front, and by deadline | 10,600 | no dip | 257 ms | 1,200 | 2.7 |
| and the SDK has a budget for retries | 13,200 | no dip | 186 ms | 1,900 | 1.2 |

Quick refusals made clients come back sooner, and we reckoned that refusing then took a seventh of the core.
Hence the budget. The machine's speed varied from run to run, so the refusals show its effect better than
the receipts do.

A fixed least time to the deadline would have been simpler than a measured one, but would shut out every
client with short deadlines whenever another was greedy.

Our first search for capacity stopped at the first rate that fell short. One noisy step then gave
5,700 a second, and a "goodput" of 187%. It now takes two in a row, and over 125% counts as a miss.

## Sixteen real validators

With 16 the campaign gave 71%, and we had blamed the generator, which shared the cores and ran 8 s late. The
script now gives the validators CPUs of their own. That was not all: with a timely generator, receipts
in the burst were still about three quarters of what came just after it. Three things were ours.

- **Refusals.** [The SDK now holds its backlog](backlog.md), so most of an overload is never sent. There
  were 1.4 refusals for each transfer offered, and are now 0.2.
- **The door checked signatures a few at a time,** since it kept clients apart and never waited. By the jobs'
  times we reckoned that it cost nearly as much as checking all peers' batches. A busy door now gathers for
  25 ms, and mixes clients unless one has lately forged (76768b2).
- **Work in progress.** Metrics taken each second showed the transfers in flight growing from 33,000 to
  121,000 through the burst, nearly all waiting for checks. Receiving them had cost CPU, and brought no receipt
  until the burst was over. The limit on uncertified batches was in bytes of the rate cap, and grew as the pace
  slowed. It now follows what was certified (2e99086), and the same figure peaked at 85,000.

Two runs (`git show 57083689:results/overload/README.md`) then gave 82% and 99%. We cannot apportion that: the machine's speed varied, and
the signature check became faster meanwhile. The window still grows a little through a burst, and the
kernel takes 19% of the CPU in it against 16% afterwards, probably for fresh pages as the caches fill.

## The onset

A later run gave 82% again, nearly all of it lost in the burst's first four seconds. We had guessed at windows that open slowly, and at fresh pages. Metrics taken each
second showed something else: the CPUs were never idle, and 40,000 more transfers were received than were ever executed.

- **Parcels were batched twice.** A forwarder looked for its transfers in a batch only once it had checked that batch, which under overload is over a second later.
  It took 38,000 back as lost. It now looks when the batch arrives, and takes back a few thousand at most.
- **Pooling went on for five seconds,** since the committee's rate is a mean over seconds. A validator now also goes by what its own clients offer.
- **Refused clients came back after 50 ms,** to a queue that only moves every 256 ms, and each try cost its signatures' check. They now wait half an interval.
- **The leader was the one validator with CPU to spare,** and made 17 blocks a second where the others asked for 8. This was the largest gain, and no part of
  the problem: it raised capacity and goodput alike.

Old and new in turn, with 16 validators on 6 vCPUs of an EPYC without IFMA:

| | 5dbe6bc | 174d038 |
|---|---|---|
| capacity, a second | 21,223 / 18,376 / 20,481 | 28,412 / 25,687 / 28,029 |
| goodput, a second | 21,490 / 16,976 / 14,961 | 26,125 / 28,503 / 24,998 |
| one over the other | 101% / 92% / **73%** | 92% / 111% / **89%** |
| normal latency after | **16** / **16** / 9 s | 8 / 8 / 8 s |

What is still lost is work in progress, which grows during the burst and is paid out after it. So we then took 500 ms off what may wait for its checks (D4).
That cut the transfers in flight from about 100,000 to 75,000. In two trials it did not move the ratio by more than the machine's noise, which is up to a quarter from one minute to the next.

Review found that following the middle validator's pace could get an honest leader deposed, since liars can show each validator another middle. That alone now stretches blocks to 250 ms at most.

## A cold start

The first window was 250 ms of the rate cap, less than one commit's delay at half the cap. On 100
real validators, going from idle to 150,000 a second gave 138,000 refusals and a median of 1.7 s over
the first 5 s. It is now 750 ms, as a floor and not an addition, so the delay under overload is what it
was (8509611).

## One busy validator

The rule is relative, because "nobody sends over three times the mean" has to hold at any rate. A
validator earns 2.2 times the mean from the batches that it sees, and hands off what it cannot pay
for. With every client at one validator and 15,000 transfers a second
(`--situation hot-spot --seeds 0`):

| validators | busiest over mean | p50 / p99 ms |
|---|---|---|
| 4 | 1.21 | 468 / 498 |
| 16 | 1.54 | 541 / 732 |
| 100 | 1.66 | 596 / 817 |

Charging a handed byte once gave 2.07 at 100. It is charged one and a half times, to leave room for
the proposals of a busy validator that also leads. A quarter of the target at one validator, with the
limits divided by 128 (`--situation hot-quarter`), had a p99 of 0.69 s.

A limit of 1.3 would also even out the load after clients fail over to a neighbour. It would put that
neighbour's clients through an extra hop, and so into the p99, and we did not try it.
