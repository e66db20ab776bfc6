# limits-21, limits-22: five breaches of P6 were put aside without a confirmed cause

Open. One of these still fails [in the simulator](#tried-again-at-c98d9fb). The others have not come back, but no fix has been shown to be the reason.

**How it showed.** A review found three reports in [results/faults/failures](../results/faults/README.md#runs-that-failed) that broke P6 and had no entry in the register (limits-21).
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

**Run.** `starved-liars-100` in `scripts/simulator-campaign run FOLDER --long` is the fourth row, and is expected to fail.

**Review.** That mark [excused any wait](campaign-4-older-failures.md#review-of-the-simulators-marks). It now allows a p99 of under 60 s, and under 1% without a receipt. At 9a790e52 seed 0 had 50 s, all was acked, and the longest gap was 3.3 s.
