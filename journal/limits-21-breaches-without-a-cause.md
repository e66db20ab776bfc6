# limits-21, limits-22: five breaches of P6 were put aside without a confirmed cause

Open. None of these has come back, but no fix has been shown to be the reason.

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

Those are all the runs that we made. So few passes do not rule out what was seen once in four runs.
