# campaign-1: six fault runs with 100 processes failed, and two are still marked

Open. `handovers-liars` and `replay` are marked as expected to fail in `scripts/campaigns/fault-campaign`.

**How it showed.** `NETWORK= scripts/campaigns/fault-campaign FOLDER 100 8000 NAME` at eaedd3b, once each, on an EPYC with 32 vCPUs. The host took up to 13 of them away at times.

| run | acked | longest gap | for one client | verdict | at 25dc094 |
|---|--:|--:|--:|---|---|
| `flood-within-cap` | 99.8% | 1.1 s | 11.1 s | too few acked | one client waited 12.6 s |
| `leaders-equivocate` | 65% | at least 11 s | | none: [the lab ran out of files](campaign-2-relay-out-of-open-files.md) | one client waited 13.7 s |
| `replay` | 16% | 6.9 s | 41 s | too few acked | 80% acked |
| `read-history` | 10% | 35.8 s | 38 s | broke P6 | 19% acked |
| `rotate-keys` | 62% | 4.6 s | 29 s | too few acked | 58% acked |
| `handovers-liars` | 24% | one receipt in 17 s | | ended with a key change stuck | not run |

**Cause.** Known in part. The run without faults leaves only 4 of the 32 vCPUs to spare, and when CPU is short, more is attempted as less gets done.

**What has changed since.** The simulator imitates these runs. There `flood-within-cap` holds since [batches-5](batches-5-tiny-batches.md), and `rotate-keys` since
[batches-7](batches-7-one-handover-after-another.md). `replay` [still fails](limits-16-overload.md). The likely cause for `read-history` was [ports-9](ports-9-liars-read-history.md), which is mended. For `handovers-liars`, see [below](#the-whole-campaign-at-2545af0).

**At ba7a1b5** we repeated the six (`git show 57083689:results/faults/100-validators.md`), once each. Five held, and have lost their marks. `replay` acked 99.94%, where 99.9% is needed.
`handovers-liars` now ends, with every transfer acked, but one client waited 12.3 s. Its mark has that reason in place of the stuck key change.

**What that does not show.** One run is no rate. And this machine was a Xeon with IFMA, from which the host took next to nothing. On an EPYC the five may still fail.
Only `rotate-keys` has a control: on this machine eaedd3b acked 81%. The control of `read-history` filled the machine's memory, and we ended it.

**The smallest cases** that `scripts/test` can show are those of limits-16, limits-17 and limits-18.

## The whole campaign at 2545af0

41 of 45 runs held (`git show 57083689:results/faults/100-validators-2545af0.md`) on the same kind of Xeon, four of these six among them. The host took at most 1.9 s of CPU in a run, so it is not to blame.

**`handovers-liars` broke P6,** with 10.2 s without a receipt. At ba7a1b5 it was 8.6 s, and two runs cannot show whether that is chance. Its mark now allows either verdict.
The machine had next to no idle core from 7 s on, when all keys began to change, and acked about 3,000 of 8,000 a second. Each validator made about 260 new connections in the run, and checks of batches waited 0.7 s on average.
Both long gaps came at a handover, and the validators' logs show the same in each:

| handover | the median validator enters the epoch | elections | receipts resume |
|---|--:|---|--:|
| first | 23.4 s | rounds 3 and 4 have no winner, and round 5 has one at 29.5 s | 29 s |
| second | 40.0 s | the honest incumbent wins round 3 at 41.9 s, and is deposed before any receipt. Round 4 has no winner, and round 5 has one at 48.1 s | 48 s |

So two rounds fail, and each takes about 3 s, since the window is 1 s and the other waits stretch on a starved machine. The logs do not say why they fail.
We changed nothing. Shorter waits [depose honest leaders on slow machines](ordering-23-slow-leaders-deposed-in-turn.md), and longer ones make each lost round dearer.

**`replay` acked 99.76%,** and has its mark again. It held with 99.94% at ba7a1b5, so the mark lets it hold too. The other 661 transfers were of 57 clients. All validators crashed at 12 s, and over 1% of what was sent in each second from 11 to 13 s got no receipt.
Receipts resumed at 17 s, and from 20 s on a third of the machine was idle. Yet over 1% of what was sent in each second from 14 to 19 s waited until about 28 s, and the deadlines were 15 s.
So this is not for lack of CPU. Our reading, which we have not confirmed: the liars send more batches than their cap allows and are banned (D6), so they take transfers and never get them ordered.
With these intervals the SDK's timeout is 3 s. A transfer that meets two or three liars in a row after an outage of 5 s is then too late. [F12](../../crates/client/README.md#what-follows) promises no better. We tried no fix.

**A second reader checked the marks.** No limit, load or timing of a run has changed, and no mark hides a broken promise other than P6.
But a verdict names only the first fault, so the marks of `replay` and `handovers-liars` passed their reports even with half of the acks taken away.
Now `replay` must still ack 99% and keep no client waiting for over 10 s, and `handovers-liars` must ack 99.9% with every fault in effect.

## Two causes found

The failed rounds are [campaign-30](campaign-30-rounds-that-cannot-be-won.md). The reading of `replay` was right about the liars, but one is enough: [campaign-29](campaign-29-a-loss-found-too-late.md). Each file says what its fix leaves.
With both fixes (`git show 57083689:results/faults/100-validators-two-fixes.md`), `handovers-liars` held three times of three, and `replay` twice of three. Both keep their marks, and that of `handovers-liars` now lets it hold too.

**The median of 18 s in `handovers-crashes` is no regression.** It was 22 s at 25dc094 (`git show 57083689:results/faults/100-validators.md`), long before epochs-66. That run has 200 processes, and restarts them all.
Its report at 525f7c8 shows next to no idle core from 10 to 53 s but for the outage, so the backlog cannot be worked off until the load ends. We did not repeat it.

At 94aebc34, overload alone left 10.2 s without a receipt, in [one of three runs](../a-billion-on-one-machine.md). The generator was about a whole deadline late. We do not know the cause, and that run has no marked test of its own.

## `handovers-crashes` at 1741fb0c

Two runs (`git show 57083689:results/faults/100-validators-1741fb0c.md`) kept a client waiting for 12.1 and 11.7 s, so that run has a mark too. In the first, no core was idle from the restart at 19 s on, and receipts only trickled until 28 s. We tried no fix.
F16 also ended 2,588 transfers as busy in the first. Since it starts afresh after 5 s without a receipt, 34 were refused.

## On the release, 2ddc45d4

`handovers-liars` and `replay` [held](../../results/faults/README.md), once each, with waits of 8.4 and 5.9 s for one client. `handovers-crashes` filled 126 GB of memory, and has no verdict.
On a machine whose host withheld most of its cores, `leaders-crash` acked 59%, and a client waited 25 s. That run has no mark, since a mark cannot name such a machine.
