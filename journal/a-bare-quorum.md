# The slowest members of a bare quorum

## The problem

On 100 hosts, with 33 validators that forge and withhold, 94aebc34 carried 126,000 of 150,000 transfers a second, at a p50 / p99 of 3.9 / 6.2 s. 0ee91255 carried all, at 1.1 / 2.0 s.

The mean host was mostly idle. But other tenants took half the CPU of two honest hosts, and every quorum needed both.
The worse one spent 20 s in checks of batches for 3 million transfers, against 9 s for 4.5 million in a calm run.

## Four causes

- **Checkers (D8).** An author that has found a liar excuses only f. It chose those in turn, so the slowest hosts checked half of all batches just when everyone waited for them. They are now excused first.
- **The delay (L11)** was the longest that f+1 told. That is a quorum's only if all are alive. So batches were called late, and the slow hosts had to sign bundles too.
- **Hand-off (D16).** A slow host sent its clients' transfers 66 times, like any other. It now hands them off.
- **The window (D4)** was a hundredth of the capacity, although only 67 authors could use theirs.

## What each change gains

All figures are from the simulator. **Real hosts have not confirmed them.** The faults begin at 1 s. More than 150,000 means that the first seconds' backlog drains.

    tidewater-lab sim --validators 31 --seeds 0 --hosts --cores 4 --crowded 3 --slower 1.15 --weight 128 --rate 150000 \
        --seconds 16 --batch-interval-ms 160 --block-interval-ms 80 --faults FILE

| one change; seeds 0 and 1 | thousands a second | p99, s |
|---|--:|--:|
| none | 131; 140 | 5.6; 4.3 |
| **checkers** | 161; 160 | 2.9; 2.2 |
| the delay, which leaves a quarter of the bundles | 136; 128 | 6.1; 5.2 |
| hand-off | 134; 133 | 4.9; 4.9 |
| the window | 133; 123 | 6.2; 6.2 |
| **all four** | 153; 158 | 1.5; 1.7 |
| not kept: a leader that ignores late commits (L2) | 136; 133 | 5.7; 4.5 |
| not kept: the delay, and a batch interval that grows with it | 136; 131 | 5.5; 4.5 |

We had suspected the window and L2. Alone, a wider window only lengthens the slow host's queue. On slower hosts each of the four is needed:

| `--slower 1.3` | thousands a second | p99, s |
|---|--:|--:|
| none; seeds 0 to 2 | 109; 108; 108 | 8.5; 8.7; 9.0 |
| checkers alone | 118; 134 | 7.7; 5.7 |
| the same, sparing twice as many | 138; 122 | 5.7; 6.9 |
| all but checkers | 123; 121 | 7.1; 8.6 |
| all but the delay | 127; 158 | 6.8; 4.1 |
| all but hand-off | 131; 128 | 7.0; 7.8 |
| all but the window | 142; 115 | 5.5; 7.5 |
| all four | 163; 163 | 2.2; 2.6 |
| those, only in a bare quorum, noticed after two periods | 160; 115; 131 | 3.6; 8.6; 6.1 |
| noticed at once | 155; 146; 140 | 3.8; 6.3; 4.9 |
| **kept:** those that ordering has banned count as gone too | 166; 165; 132 | 2.8; 3.3; 6.3 |

## Why only in a bare quorum

Always excusing the slowest broke the test of limits-18, with a p99 of 6.1 s in one seed against a limit of 5. A quorum that has members to spare does not wait for the slowest, so that excuse is wasted.
That test is noisy, though: its worst seed had 4.7 s before.
Always handing off cost nothing in two calm runs, and did better above. But it adds a hop, and real hosts have short stalls that the simulator lacks. It is worth a trial on hosts.

The first version of the window also took peers for dead that it had not yet heard after a start. A script caught that.

## What is left

The target, a p99 of 1.2 s, is missed. Two calm runs are exactly as before. With what we kept:

| seeds 0 and 1 | thousands a second, before | after | p99 before, s | after |
|---|--:|--:|--:|--:|
| liars among 100 hosts, 10 crowded, seconds 4 to 10 | 104; 122 | 153; 147 | 8.1; 5.4 | 4.9; 5.4 |
| liars among 31, `--slower 1.15` | 131; 140 | 158; 160 | 5.6; 4.3 | 1.6; 1.5 |
| a third of 31 down, `--slower 1.15` | 127; 129 | 141; 171 | 6.6; 5.7 | 5.2; 4.2 |

The first seconds of a fault leave a backlog, and a slow host has little to spare for it. Until it has drained, receipts come in waves of about 3 s.
On real hosts a tenth of what a validator sent was batches and parts of history for liars, who had fallen behind. We did not try to cut that.

Commit 4d04a996 has the switches for these trials.
