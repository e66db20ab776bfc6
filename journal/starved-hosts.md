# Starved hosts: making the lab show the failure with a third down

## The problem

On 100 ordinary hosts, a third down cut 150,000 transfers a second to 106,000 ([hosts-1](bugs/hosts-1-the-slowest-survivor-sets-the-pace.md)). The lab could not show that:

- The simulator had no host that had lost half of its CPU for good, and no cost for chunks, cuts and the archive. Those took 16% of the CPU of the worst real host.
- `bench` had no way to starve a validator.
- The report hid stops. At a change of keys, three seconds had 43,162, 1,441 and 10 receipts, and `longest_ack_gap_s` said 0.6. It also gave no p99 once 1% was refused.

## Decisions

**`slow-cpu` stops and continues the process.** We tried no other way in the lab itself.

| option | why not |
|---|---|
| a cgroup's `cpu.max` | It needs privileges, and the lab needs none. |
| a busy neighbour on the same core | It worked in a trial with seven processes. But it needs a core for each victim, and the share depends on the scheduler. |
| a hook in the lab's validator | The victim would not be the shipped program. |

The price is that all of a victim's cores stop at once, and that its client and the kernel's work for it lose nothing. So the fault is milder than a real tenant, or than the simulator's.
The throttle is a process of its own. A thread of `load` would end before `check`, and a killed `load` could leave its victim stopped. It measures each stop and each run, and makes up for waking late.

We checked it against the system's own count, with one validator that filled one core, and one run each. Our first version left out the time between two cycles, and reported 80% where the validator kept 0.27 cores.

| `amount` | none | 25 | 50 | 80 |
|---|--:|--:|--:|--:|
| cores that it used | 0.99 | 0.76 | 0.54 | 0.24 |

The rest is probably the work of stopping its threads, which the system counts as its own.

**The new costs are only in the new situations.** Chunks add 1.1 µs a transfer, which would change every older run on hosts with cores, and with it the fault tests. So those stay too cheap by that much.
Twelve drawn seeds, four wide ones and two on crowded hosts printed the same figures before and after this change.

**The slowness is fitted, not measured.** Taking half of the cores was not enough in a trial: with work 1.1 times as slow, 31 validators carried all. 1.5 among 31, and 1.3 among 100, gave the real run's rate.
That trial took 53%, 45% and 39% from chosen hosts. We take 50% from three that the seed draws, as the targets say, and the result is the same.

**`others:N`** is new, because `random:3` lies within `random:f`. The slow hosts would have been among the dead.

## The baseline

The product's code is that of b6f9e6b4. Each cell lists seeds 0, 1 and 2, with 31 validators, 150,000 a second and Zipf wallets. Banks are of equal size.

    tidewater-lab sim --validators 31 --seeds 0..3 --weight 128 --situation starved-third-down

Rates are thousands a second, from second 5 to the end of the load. The fault begins in second 7. The p99 is the situation's own figure: of all that was sent from second 11 on, or of the worst second from 5 s after the return.

| `starved-` | carried | worst second | p99, s | target |
|---|--:|--:|--:|---|
| `third-down` | 108; 101; 104 | 24; 0; 0 | 10.3; 12.0; 11.3 | all, and 1.5 s |
| `third-returns` | 118; 109; 114 | 24; 0; 0 | 11.3; 12.8; 12.2 | 1.5 s |
| `third-slow` | 99; 79; 80 | 18; 3; 21 | 13.6; 21.3; 19.8 | no worse than down |
| `third-flaps` | 114; 119; 113 | 15; 3; 2 | 7.7; 6.9; 8.0 | the same |
| `third-withholds` | 148; 146; 146 | 90; 86; 76 | 4.4; 5.6; 5.4 | the same |

Nothing expired. **A slow third is worse than a dead one.** Only there did callers hear refusals, after 15 to 17 s.
The waits are still growing when the load ends, so a longer `--seconds` gives a higher p99.

**Among 100,** `third-down` with `--weight 96` carried 97 in seed 0, with a worst second of 0 and a p99 of 12.0 s. The real hosts had 106 and 14 s. That seed took over 5 minutes and 5 GB, and we ran no other row at that size.

**Overload.** We took 290 as the capacity of 31 such hosts, from one run of 15 s at each rate. The situation judges every committee by that figure.

| offered | carried | worst second | accepted, p50 / p99, s | refused after, p50 / p99, s |
|---|--:|--:|--:|--:|
| 200 | all | 192 | 0.64 / 0.82 | none |
| 250 | all | 248 | 0.74 / 1.1 | none |
| 300 | 292 | 194 | 2.6 / 4.6 | none |
| 580, which is `starved-overload`; seeds 0 and 1 | 260; 254 | 123; 73 | 12.7 / 18.5; 13.0 / 18.6 | 15.5 / 16.0; 15.5 / 16.1 |
| target | 261 | | p99 of 2 | p99 of 1 |

Goodput is about at its limit. The waits are far off, because the SDK tells its caller "busy" only after 15 s (F16).

**Not measured:** five minutes with a third down, five times the capacity, unequal banks, and any of these files on real processes under a heavy load.
