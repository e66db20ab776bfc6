# One scheduler

## The problem

Five mechanisms decided who got the CPU: four levels of niceness, two pools of workers, a thread that looked ten times a second for late checks, shares for reads and refusals that it switched on, and admission's own backpressure.
They disagreed. New clients' checks ran above peers' batches, so work that the network had paid for waited behind work that it had not. No read waited over 2 s, so enough connections got past any share ([campaign-5](bugs/campaign-5-lookups-after-an-outage.md)).

We had no repeatable run of that, so we first wrote `scripts/campaigns/read-floods`. It showed more than we expected: pages of the log stopped four in ten payments for good.

## Options

- **Niceness alone,** with reads at 19. The kernel would preempt for free. But a starved reader can hold the ledger's lock, and status calls run on the thread that carries payments. Not built.
- **A better signal for the old shares.** Reads would still run until payments were late, so the p99 would pay for each probe. Not built.
- **One ranked pool, and turns for reads** (kept). A read begins only on a core that no worker holds, or within a floor of 1/16. Floors count the time for which work holds a core, so they need no knowledge of the machine's speed.
  One more worker than cores is kept for votes, since a task cannot be preempted. The simulator calls the same `Schedule`.

Execution keeps its own thread, and holds no core in the schedule. It can wait for the disk, and signing batches must not wait for that.

## Results

Four validators share one vCPU of a Xeon with IFMA, and take 5,000 transfers a second: `scripts/campaigns/read-floods 5000 --validators 4 --wallets 20000`. The host was busy, so the calm p99 varies by a factor of two.
"Before" is 20898a6b with the lab's floods. The first two columns ran in turn, and both have the old flow control, so they show the scheduler by itself. The last also has credit. Each figure is one run.

| p99 in ms | before | the scheduler | and the ceiling | reads a second: before, last |
|---|--:|--:|--:|--:|
| calm | 744, 842, 561 | 667, **1,233**, 533 | 445 | |
| status | 3,699 | 565 | 1,148 | 9,199, 1,550 |
| look-ups | 5,652 | 690 | | 1,104, 201 |
| statements | 39% never paid | 813 | 971 | 133, 26 |
| pages of the log | 43% never paid | **2,255** | 797, 812 | 148, 49 |
| all four | 7,549, 6,353, 4% never paid | 802, 1,558, 920 | 711, 971 | 3,468, 351 |
| all four, while one catches up | 5,509 | 816 | 617 | 2,645, 597 |
| 1,500 callers that reconnect | | | 1,096 | 7 |

The price is in the last column: on a full machine, readers get between a third and a tenth of what they took. Callers that give up after 3 s get almost nothing, since each look-up needs two turns and most are cancelled between them.

## Wrong guesses

- **We thought that an idle core was enough of a test.** A read gives up its core after 20 ms, because it may only be waiting for the archive. On a quarter of a core, long pages outlast that, and pile up beside the workers.
  So reads above their floor now have a ceiling of half of the cores. The run with 2,255 ms also met a compiler, so we cannot say how much the ceiling gains by itself.
- **The simulator's kernel never moved a thread that ran now and then.** Two equal workers shared one core beside idle ones, and the weight of a transfer changed a run's CPU by 17%. An idle core now takes a thread that has waited 8 ms in all.
- **Tokio's semaphores cannot be the line.** A connection that is not polled keeps its permit, so one deaf client would have stopped all strangers. A turn that nobody comes for ends with its slice.

## What stayed

- Peers' reads keep their own lines (C8). They also bound the time of a disk, and liars must not get idle cores.
- The gaps between polls and syncs stay, since they save wake-ups. We did not count wake-ups with 100 validators.
- Accepting a connection takes no turn, because nobody knows yet whose it is.

## Memory: 4,096 MiB is out of reach

With 100 validators, the largest part of the bound was 68 liars and guests that each hold a repair frame of 16 MiB, decoded to 2.5 times that. Now four are decoded at once, which saves 1,536 MiB.
Each can still hold one undecoded, since a long commit must fit one frame. Only paging commits would end that, and [limits-51](bugs/limits-51-liars-take-the-guests-places.md) with it.

But recent transfers alone are over 4,096 MiB. Each transfer a second that the rate caps allow takes 8.7 kB: 4.1 for claims, 3.4 for ids and 1.2 for the undo log. A validator cannot lower that, since it must execute what a quorum orders.
Claims and old ids would have to leave memory. We did not weaken the bound instead.

Real use is far lower. One validator with 4 million accounts peaked at 1,236 MB over 9 million transfers. Its two vCPUs carried only 96,000 a second of the 150,000 that were offered.
Four validators on one vCPU peaked at 291, 284 and 239 MB under 2, 5 and 10 times the load that they carry, in runs of 14 s. That is too short to show that memory is flat.

With credit, one pair of runs acked 21,500 a second when 30,000 were offered, and only 12,800 at 150,000. The API took a tenth of the CPU in both, and the workers' cost for each receipt rose from 5 to 8 µs. We have not found why.
