# Those who catch up, help

## The problem

`tidewater-lab sim --validators 31 --seeds 0..12 --situation third-returns` asks for a p99 of 2 s while a third catches up. It failed in 11 of 12 seeds, with up to 13 s.
[We had tried](one-machine-again.md#a-third-returns) narrower windows and shorter intervals, and did not know the cause. This time we printed each validator's traffic and queues for each second.

Seed 1, in which the third returns at 19 s. Clients offer 1,290 transfers a second throughout, and the network seals them all.

| second | queue on the uplink, median / worst, ms | refused as "behind" | refused as "busy" |
|--:|--:|--:|--:|
| 18 | 52 / 126 | 0 | 5 |
| 22 | 296 / 724 | 564 | 9 |
| 30 | 322 / 646 | 1,027 | 12 |
| 38 | 359 / 1,023 | 1,945 | 43 |
| 46 | 474 / 1,042 | 3,398 | 733 |

Ordering was healthy, and there were hardly any copies. We had suspected copies, wrongly. The collapse has three steps:

1. **An author with a full uplink cannot shed load.** D16 hands off when the rate cap or the window is full. But the cap is more than these uplinks can send, so up to a second of batches queues there.
2. A transfer at such an author takes over 1.5 s, and the simple client then avoids that validator for 5 s. Its load falls on the others, and fills their uplinks too.
3. Soon a client avoids most validators that work. It prefers the ten that are catching up, because they answer at once, with "behind". Ten refusals with their backoff take 9 s.

Meanwhile those ten sent almost nothing. They did accept parcels, but only for a moment: their window (D4) waited for their own execution, which was 20 s behind.

## What we tried

An author can tell a full uplink from a slow quorum by the *first* share, which only the uplink delays. Seed 1, one run each:

| hands off when no share has come for | to | a helper's window is freed at the commit | worst p99, s | all ready after, s |
|---|---|---|--:|--:|
| never | | no | 9.7 | 33 |
| never | | yes | 2.4 | 25 |
| 200 ms | anyone | no | 5.3 | 26 |
| 200 ms | anyone | yes | 1.65 | 22 |
| 300 ms | those who catch up | yes | 1.74 | 23 |
| **200 ms** | **those who catch up** | **yes** | **1.58** | **20** |

Both halves are needed, and they are D21 (379f98a). Handing off only to those who catch up is a little better, and it keeps the rule from acting when all are equally busy.

| `third-returns` | before | with D21 |
|---|---|---|
| 31 validators, seeds 0 to 11 | 11 fail, at up to 13 s | all hold, at 1.56 to 1.86 s |
| 100 validators, seeds 0, 1 and 2 | 9 s in seed 0, with older code | 1.97, **2.05 and 2.01 s** |

We did not trace the misses with 100. The stretched interval (D3) is our first suspect, since it takes a full uplink for a lack of CPU.
On simulated hosts with cores D21 hardly acts, because their uplinks have room: the worst second of `hosts-third-returns` was 1.96 s with it and without.

## On hosts: the return

In both visits to real hosts, 1 to 3% of the transfers took over a second longer, just after the 33 came back. The SDK counted a validator as up once it answered a health check, and
sent it transfers, since it held none. It could only refuse them, at its busiest moment. We infer that those refusals were the tail: the restarted validators left no figures.

The SDK now reads the status in that answer (F7, 39047cd). With 100 simulated hosts, "behind" refusals in the first 8 s fell from 4,500 sampled transfers to 3.
The worst second did not improve: 1.96 s before and 2.14 s after, one run each, with different leaders. The simulator does not have the cost of a restart, nor that tail.

**The worst second comes from closing rounds.** A restarted validator sits out two rounds (S6), and each closing block stops the pipeline until a bare quorum has voted for it.
That adds about 0.5 s, twice, and on real hosts four times. We thought that serving the backlog added to it. But with no fetching at all in the first 3 s, the worst second was no better, at 2.4 s.

## On hosts: the outage

When the 33 lost power, 3 to 10% of the transfers of two seconds waited 4 to 5 s. We first guessed that the SDK's survey was stale. A fresher one gave nothing.
Tracing each slow transfer showed that a bank normally talks to its own validator only, so it fails over to validators that it has never heard. A third of those are dead.
A first health check had three times the usual timeout, and that timeout follows the latency of transfers, which the stall had just doubled. So it took 3 s.

The time to connect is now added, not multiplied (db358d3). In two simulated runs, sampled transfers over 3.5 s fell from 984 to 467, and from 816 to 261.
The rest still try one dead validator, for 1.2 to 1.9 s, and some are then handed to a dead helper, which counts as live for 3 s.

## What we looked at and left

| run on hosts | cause | why we left it |
|---|---|---|
| 200,000 a second with 33 down | That is 90% of the survivors' rate caps, so the backlog from the crash drains for the whole run. Refused transfers make the tail. | The cap is set in genesis, and the slowest host has no CPU for more. |
| the heal | Execution falls behind on hosts that are out of CPU, and they refuse clients. | The simulator drains 266,000 to 285,000 a second, so it cannot judge a fix. |
| all change their keys | Three handovers in about 8 s, each with an election of 1.1 to 1.7 s. What was cut off is batched again. | The pause is S6, which [we chose to keep](handover.md#the-pause). |
