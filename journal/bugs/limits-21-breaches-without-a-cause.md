# limits-21, limits-22: five breaches of P6 were put aside without a confirmed cause

The small case of limits-22 has held in all of its 100 seeds since [credit](../credit.md). Until then both were open. Each had [a small case](#small-cases) that fails in the simulator, on starved hosts. None of the old runs has failed again on real processes, but no fix has been shown to be the reason.

**How it showed.** A review found three reports in `git show 57083689:results/faults/README.md` that broke P6 and had no entry in the register (limits-21).
Two more breaches were closed on a likely cause, and one long gap was never looked into (limits-22).

| what happened | tried again at 08092e8, on real processes |
|---|---|
| `liars-100-relayed`: 38 s without a receipt, with 100 validators and their relays on one machine | No: it needs a whole machine. |
| `flood-16-validators`: 17.5 s, with a fifth of a core for each validator | Once, with the same fault and load on three shared CPUs, or 0.18 of a core each. All was acked, and the longest gap was 0.6 s. |
| `after-starvation-25-validators`: 34 s, and 12 s in its one rerun | No: we had no room for 25 processes. |
| 10.5 s to replace three leaders that died just after a freeze | Five seeds, with 10 validators on three shared CPUs at 400 a second. The longest gap was 1.3 s. |
| One transfer waited 16 s after a third of 100 validators came back | No: it needs many hosts. |
| With twins among seven validators, receipts stopped for 8 s | Five seeds, with two pairs of twins, on the same CPUs. The longest gap was 1.2 s. |

Those are all the runs that we made then. So few passes do not rule out what was seen once in four runs.

## Tried again, at c98d9fb

These are all the runs. Other work shared the CPUs of those on real processes.

| old failure | how it ran | what happened |
|---|---|---|
| `flood-16-validators` | Real processes: the same fault and load, on three CPUs, or 0.18 of a core each. | Held. All was acked, and the longest gap was 0.4 s. |
| `after-starvation-25-validators` | Real processes: the same fault and load. From 5 s to 50 s all shared one CPU with a busy loop, and otherwise four. Genesis had the intervals that the lab now picks for four. | Held. All was acked, and the backlog was gone 2 s after the CPUs came back. While they starved, the longest gap was 5.1 s, or 14.9 s for one client. |
| `liars-100-relayed` | The simulator: the same faults and load, on hosts of one core, of which a validator used 0.32. | Held. The longest gap was 1.5 s, and p99 was 5.4 s. |
| the same | Hosts of a third of a core, with the intervals that suit them. Seeds 1 and 0. | **Broke P6** in both: single transfers waited over 25 s, and the median was 25 s. In seed 1 all was acked, and the longest gap was 4.0 s. |
| the same | Those hosts, with the intervals for a whole core. | **Broke P6:** 17.7 s without a receipt, and 13% acked. It had collapsed before the liars began. |
| one transfer waited 16 s | The simulator's `hosts-third-returns`. | The slowest transfer took 5.0 s. |

A third of a core is what the old run had for each validator, its client and its relays. Such simulated hosts fall behind even before the liars begin, so this shows that they are too small.
It does not confirm that the relays caused the old gap, since the simulator has none. We made no fix: [limits-16](limits-16-overload.md) and limits-18 are the small cases of this overload.

**Run.** `starved-liars-100` in `scripts/campaigns/simulator-campaign run FOLDER --long` is the fourth row, and is expected to fail.

**Review.** That mark [excused any wait](campaign-4-older-failures.md#review-of-the-simulators-marks). It now allows a p99 of under 60 s, and under 1% without a receipt. At 9a790e52 seed 0 had 50 s, all was acked, and the longest gap was 3.3 s.
Later up to 24% expired, beyond the mark. That was [limits-55](limits-55-probes-from-all-to-all.md), and is mended.

## Small cases

These ran in the simulator, with the SDK, and each host also pays for its client. The tests are in `lab/simulator/tests/starvation.rs`.

**limits-22.** Ten validators get 400 transfers a second. All are frozen for 1.5 s, and 1.5 s later the next three leaders die.

| cores of a host | intervals for | faults | seeds | with a gap over 10 s | longest gap |
|---|---|---|--:|--:|--:|
| a third | a third | those steps | 40 | 0 | under 7 s |
| a third | one core | those steps | 20 | 0 | 6.9 s |
| a third | a third | twins among seven | 40 | 0 | under 7 s |
| a third | one core | twins among seven | 20 | 0 | 7.2 s, and in one seed a transfer waited 25.5 s |
| a sixth | one core | those steps | 20 | **8** | 20 s |
| a sixth | one core | the leaders die, without a freeze | 20 | **9** | 28 s |
| a sixth | one core | none | 20 | **2** | 11 s |

So the symptom comes back, but only on hosts that already keep transfers waiting for 25 s without any fault, and the freeze adds nothing to it. In two of the eight seeds the gap began within 2 s of the crash.
The rate depends on the sampling too: with a weight of 8 in place of 4, the last three rows had 1, 12 and 2 of 24. On a quarter and a fifth of a core, with the intervals for one, 1 and 3 of 24 seeds had such a gap at that weight. With intervals of 300 and 400 ms, none of 40 had.
The first and third rows are an ordinary test, and the fifth is expected to fail, with a gap that begins within 3 s of the crash. We made no fix: the remedy is machines that carry the load, as in [limits-16](limits-16-overload.md).

We also removed the three rules of L4 that were made for the old run: a freeze is one sample, a stale average is taken again, and a dead leader gets the long timeout at most.
On a third of a core the longest gap in 40 runs was then 6.2 s, and 6.5 s with the rules. So the simulator does not confirm that they mended it.
Only the script `p6_a_freeze_of_busy_machines…` fails without the first of them, at its limit of 1.9 s. That is now the planted bug `freeze-counts-many-times`.

For the transfer that waited 16 s, five of 16 validators lost power for 15 s, at 4,000 transfers a second. On hosts of one core the slowest transfer of 12 seeds took 4.2 s.
On a third of a core, with the same intervals, some took over 25 s in 10 seeds. The old run's hosts were not known to be starved, so that does not explain it.

**limits-21.** The small case is `starved-liars-100` with ten validators. Without liars, all of 12 seeds hold, with a median of 5.5 s. With them the median is 13 s, and in 10 seeds a transfer waits over 25 s.

**Review of the small cases.** Both repeat exactly. But the mark of limits-22 took any gap, and its first began 6.5 s after the crash, when receipts had resumed. It now takes only a gap that begins within 3 s of the crash.
Seeds 12, 13 and 20 of the first 40 have one, of 12 to 20 s. Without the faults, their longest gap is under 7 s.
A second review found that the new mark saw no gap if receipts never came again, which the old one did. That now breaks the test.
A third reader found that the added assertion only makes the mark stricter: its message does not hold the mark's reason.

**With [one controller](../one-controller.md)** the small case still fails. In a trace of the older code, the client beside each validator took a third of its host, and the tunnel and the kernel a quarter.
The validators then carried 1,600 to 2,300 of the 4,000 that were offered, so the waits were those of a backlog in the SDK. Inside a validator a transfer took 3.4 to 4.1 s. We did not run `starved-liars-100` again.
A fresh seed of the small case carried 3,776 in place of 1,920, and held, with a p99 of 6.8 s. We have not traced the seeds that still fail.

**The small case now holds** in all 20 seeds, and has lost its mark. [The run among 100 still fails](../withholders-and-readers.md#the-campaigns).

## `starved-liars-100` is worse than its mark

At e1801c09, seed 0 left 37% without a receipt, and had none for 30 s. With [the cycle](../long-intervals-and-overload.md), it has 40% and 34 s.
In a trace the windows stay nearly whole: the share is over 0.9, and the wait under 0.7 s. But a batch takes 12 s to be ordered, so they are full. The hosts are full too, two thirds of each with its client, its tunnel and their packets, and the SDKs' copies add 12% of repeats.
During the stop, honest authors have 8 to 10 batches unordered, and every quorum needs all of them. One that seems honest, validator 3, reads its pushes 26 s late while its checks hardly wait. That looks like [swamped-1](swamped-1-old-pushes-before-fresh-ones.md), and is not proved.
`--validators 31 --slower 5` shows waits of 30 s in under a minute. There a steeper pace, later bundles and a larger first window each changed the rate by under 7%, in three seeds.

## Traced among 100

**`starved-liars-100` is now far beyond its mark,** which we have not widened. Seed 0 at e1801c09 left 37% without a receipt, and had none for 29.7 s. At 5e4d6668 it was 35%, and 22 s.

**It is not the ordering.** In traces of one validator, commits never paused for much over 3 s, at most one round failed, and during the long gap no certificate waited.
**Batches get no quorum in time.** The shares of one bundle came over 15 s and more, and nine honest members sent none in 18 s. The liars' came late too. The last batches to be ordered were 27 s old, where a batch lives for 30.
So the members' backlog of pushes has outgrown a batch's life, and from then on all that they sign has expired. Each host is 88% busy: its client, its tunnel and its kernel take 61%, and its thread for batches gets 3% and waits for 15%.

We did not trace why the windows let that backlog grow, or what part of it is the liars' flood. Dragging liars regain the lead as the gap begins, but in one course the receipts died away under an honest leader too.

**A dead leader among 100 on a quarter of a core** also has its time in that stage: 10 to 13 s to be ordered, and 2.2 s to be committed.
