# How fast a third catches up, and relays that lost

**Built (f645437a, 41eede28), and removed (63e3c17e).** It won in the simulator and on fast hosts. On slower hosts it gained nothing, and clients waited longer.

## The problem

On 100 hosts at 150,000 transfers a second, a third that returned after 15 s fetched 17 to 40 MB/s each, while the log grew by 75. Their execution lag grew from 19 to 31 s until the runs ended.
[We took that](where-the-time-goes.md#what-stood-in-the-way-then) to mean that they never catch up, and that restarts in waves would leave no quorum. **Both were wrong.**

A returner gets new batches by push, so it must fetch only what it missed. In those same samples the number of batches that it lacked fell steadily, by nearly 2% a second. Only the age of its last executed block grew.
In a longer run on faster hosts, 29 of 33 caught up under the full load, the median one after 59 s. Waves of ten passed there too, with no change.

## The limit

It was the servers' budget for backlogs (D14), and not the window, dropped pushes or the returner's CPU.

| 100 hosts | each server gave, MB/s | 67 of them, over 33 | a returner got | idle cores: server, returner |
|---|--:|--:|--:|--:|
| Zen 3 | 8 to 10, the floor | 16 to 20 | 17 | 0.2 to 0.5, 0.4 to 0.9 |
| Zen 4 | 8 to 10, the floor | 16 to 20 | 17 | 0.25, 0.45 |
| Zen 5 | 20 to 32, the whole budget | 41 to 65 | 55 | 0.75, 1.0 |

The window allows 32 MiB in each round trip, which is over 110 MB/s. The servers on the slower hosts were right to yield, since batches there waited 100 to 200 ms.

**The roofline.** Each returner lacks 1.2 GB. The 67 sent that 33 times, which is 40 GB, and 1.2 GB would do. Serving 32 MB/s costs about 0.3 cores on Zen 5, with the tunnel.
A returner must also receive and execute 15 s of the load, which is about 20 core-seconds. With the one core that it has to spare, it cannot finish in under 20 s. On Zen 3 it has under half a core, so twice that is the least.
Until its backlog is in, that core is mostly idle, since execution waits for batches.

## What we built

1. **Relays (D13).** A batch's digest picks one of the members that did not vouch for it. That member fetches it first, and the others ask it first. After an outage of a third, those members are exactly the returners.
   No message changed, and nobody must know who was away. If the relay is busy or says no, the batch comes from a holder as before.
2. **A member that catches up has the usual budget (D14, D21).** Two accidents had set it. It seemed slow for 20 s, and so served at the floor. By reading, its first delay after a start is long, and begins its average (L12).
   And nobody signs its old blocks, so it often took the network to be short of signers, and then served with no budget at all.

## What each step gains

In the simulator, among 31: `starved-third-returns`, seed 1, with a longer load and a patch that switched each step. A member has *caught up* when it lags by under 2 s. The p99 is the mean of 30 seconds' p99s, from 5 s after the return.

| | caught up, median / last, s | p99, ms | the same with 3 cores | p99, ms |
|---|--:|--:|--:|--:|
| before | 27 / 28 | 991 | 48 / 56 | 1,260 |
| relays, but slow ones are asked last | 23 / 24 | 972 | | |
| relays, even slow ones | 20 / 21 | 943 | 42 / 51 | **1,513** |
| that, and other members that did not vouch are asked before busy holders | 24 / 25 | 972 | 41 / 57 | 1,383 |
| **that, with the usual budget** | 19 / 23 | 892 | 37 / 48 | 1,344 |
| that, with 64 MB/s until its wait is 93 ms | 17 / 18 | 894 | 28 / 38 | 1,268 |

The fourth row is for safety: with old disks, the only members that have a batch may be ones that did not vouch for it. On other seeds, where the load ended 38 to 63 s after the return:

| last caught up, s; p99, ms | before | **the usual budget** | 64 MB/s |
|---|--:|--:|--:|
| seed 2 | 27; 977 | 22; 937 | 23; 877 |
| 3 cores, seed 2, which is overloaded since the outage | 37; 2,251 | 38; **2,976** | 29; **4,090** |
| 3 cores, seed 3 | 49; 2,608 | 43; 1,382 | 41; 1,581 |
| 3 cores, seed 4 | 45; 1,348 | 39; 1,193 | 40; 1,244 |
| thin uplinks (`third-returns`), seed 1: the worst 5 s | 32; 2,929 | 23; 2,174 | 32; 3,000 |

The larger budget is mostly quicker, but it cost clients more where hosts were short of CPU or of uplink. So we took the usual budget. With 3 cores even that was worse for clients in two seeds of four, which we should have taken as a warning.

## On real hosts

150,000 transfers a second, and a third killed for 15 s. Each row is one run, and a pair has the same hosts and seed. The p99s are those of the 20 seconds after the return. P1 to P7 held in all.

| hosts | build | fetched all, median, s | caught up under load | the median one, s | p99, median / worst second, ms |
|---|---|--:|--:|--:|--:|
| 100, Zen 5 | before | 25 | 29 of 33 in 78 s | 59 | 1,200 / 1,909 |
| | relays, even slow ones, with no change to the budget | **15** | 30 of 33 in 58 s | **38** | 1,159 / 2,114 |
| 31, slower | before | 28 | 3 of 10 in 58 s | | 987 / 1,409 |
| | 41eede28 | 32 | 2 of 10 | | **1,323 / 2,294** |
| 31, again | before | 24 | 7 of 10 | 48 | 948 / 1,401 |
| | 41eede28 | 26 | 6 of 10 | 52 | **1,130 / 1,663** |

**The gain on the 100 came from the accident.** Relays there gave 50 to 60 MB/s, which is more than any budget. With the usual budget they gave 9, the floor, throughout, though they had 0.8 cores idle.
The two builds never ran on the same hosts. We did not trace why clients waited longer on the 31. The wait is the number that matters, so we kept neither build.

## What is left

- **A returner reports a wait that it does not have.** With or without relays, its wait (D2) rose from 10 to between 300 and 450 ms as its lag passed 20 s. It had a core idle, and the wait ended when its backlog was in.
  By reading, the backlog counts as the executor's *loss* (D22), and all beyond 20 s of that is a wait whenever no batch is missing. That shrinks its grants, and held relays to the floor. Simulated returners seldom lag by much over 20 s, which hid it. **Mend this before trying relays again.**
- **A member that lags can serve backlogs with no budget,** as above, also to readers of old history. 41eede28 has a fix of two lines. By itself it changed nothing in three seeds of `starved-third-withholds`, so it went with the rest.
- **Execution is the longer half.** Once its backlog is in, a returner executes about 200,000 a second, with 0.4 cores idle. Preparing blocks takes it 0.36 cores in place of 0.01, and chunks and cuts 0.43 in place of 0.10. We suppose that it reads the backlog back from the disk.
  Those that did not finish on the 100 lost 0.4 to 1.6 cores to other tenants.
- On hosts as slow as Zen 3, a returner needs about 70 s for its backlog, so its lag may reach the 60 s at which it joins from a checkpoint (E14). No run has got that far.
- No adversary of the simulator aimed at relays.
