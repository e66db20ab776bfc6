# Fewer rules in dissemination

## The problem

Each miss on real hosts had been answered with a rule. Dissemination had about 100 constants and a page of 3,076 words,
and three crates each had a way to choose a peer. The speed target for 100 validators on one machine, which had bought several rules, was withdrawn.

## What went, and what it cost

The simulator without CPU, before and after the five removals from 3589bf7 to cd5d4ee together. We did not run each alone.

| situation, validators, seeds | figure | before | after |
|---|---|--:|--:|
| `withhold`, 31, 6 | p99 ms | 1,248 | 1,250 |
| `swap-data`, 31, 4 | p99 ms | 1,230 | 1,192 |
| `heal`, 31, 4 | busiest server over mean | 1.91 | 1.89 |
| `heal-no-quorum`, 31, 4 | fetched over missing | 1.10 | 1.11 |
| `hot-quarter`, 31, 4 | p99 ms | 604 | 614 |
| `overload`, 16, 4 | goodput over capacity | 0.96 | 0.96 |
| `flood-within-cap`, 16, 4 | p99 ms | 663 | 690 |
| `junk-parcels`, 16, 4 | p99 ms | 567 | 572 |
| `third-returns`, 31, 4 | worst p99 s | 1.7 to 2.7 | **1.8 to 11.9** |

[The last row](bare-quorum.md#how-much-may-be-uncertified) comes from the window.

- **Pooling (D21), 3589bf7.** A hundred processes on a 32-thread EPYC held in ten of the campaign's 33 runs, which is all that we made (but see D20 below). But the machine is
  now saturated: without faults p50 was 12.6 s at an interval of 780 ms, and 6.8 s at 1 s. With pooling it was 0.4 s, on a Xeon.
- **Levelling intervals by distance, cae78d7.** It is the 10 ms in `hot-quarter`, at most.
- **The second window, of what was lately certified, b4d08a4.** It is now the initial window, which was its floor.
- **Counts of misses, and rationed long waits, cd5d4ee.** `PeerPicker` (C4) replaces them, the validator's rota and ordering's own choice.
  A late answer no longer ends a backoff, which is what the misses were for. When over half of the peers back off, all are forgiven.
  With 100 validators the busiest server in `heal` is at 2.1 times the mean, where it was 2.2 to 2.6.

## What stayed

- **Throttling heavy authors (D20)** was removed in 79d222f and came back. With 100 processes, `flood-within-cap` held at 77cd891. Without the rule it held
  once and failed once (99.76% acked, on a noisy machine), and with it again it held. That is thin evidence, but the campaign's limits decide.
  It is now on only where genesis says that the machines are small.
- **Handing off (D16 to D18)** is all that serves a client which talks to one validator. We did not try without it.
- **A helper's backoff** is still apart from C4: helpers decline often and harmlessly, and must be asked again within a second.
