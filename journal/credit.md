# Credit, from the executor back to the client

## The problem

Genesis declared what the network could carry, and those who did the work never granted it. A transfer was read and checked, and only then refused by the author, for one of five reasons.
So refusing was dear, and three more rules slowed it down, which clients heard as silence. Machines with few cores ran other rules than large ones, by a `slowdown` that came from genesis.
[That record](bugs/limits-16-overload.md) has the attempts to patch this.

## What we built

[D1 to D4 and D20](../docs/spec/dissemination.md#the-author): measured capacity, grants, and room that is taken before a request is read. Hand-off lost its rules for catching up and for small machines.
`admission` went from 26 tuning numbers to 11, and `dissemination` from 106 to 59, of which the end of a signature for each batch removed about ten.

These differ from the first design:

- **The core times its own work.** A signal from the node's scheduler would have needed a twin in the simulator. Checks, writes, executions and late pushes are all seen by the core anyway.
- **Capacity is what was executed, divided by the time in which work queued.** "After a whole second of queueing" would let one idle moment double the windows in the middle of an overload. We did not measure that variant.
- **Grants are messages of their own,** sent when a quarter of a window has been freed, as TCP does. Votes go to the leader only, and pongs are a second apart. They were 4 to 5% of all messages on starved hosts.
- **The first capacity comes from the cores.** One low number for all would take three seconds to reach 150,000 a second. One high number queues half a minute of work on an eighth of a core.
- **Forwarding uses the links, and not the SDK.** The SDK would need peers' API addresses and credentials, and could not run in the simulator. A helper treats all peers as one client.
- **Admission still refuses what would expire,** in one line. We had deleted that with `triage`, and put it back when a run at ten times the capacity fell from 20,000 receipts a second to under 5,000.

## On real processes

Four validators shared one vCPU of a busy machine, and the clients had three. They carry about 24,000 a second. Each row is one run, with an overload of 12 s and deadlines of 8 s.

| offered a second | acked a second | of 24,000 | mean wait inside a validator | peak memory |
|--:|--:|--:|--:|--:|
| 48,000 | 18,500 | **77%** | 0.6 s | 307 MB |
| 120,000 | 22,300 | 93% | 0.5 s | 372 MB |
| 240,000 | 14,300 | **60%** | 0.6 s | 280 MB |
| 120,000, with a697ce8b | 14,400 | | 1.5 s | 290 MB |

The aim was 90% in each. The first row is probably noise from other work, since the second is better. In the third the generator was itself out of CPU, and 276,000 transfers went to a second validator.
We did not measure the rule on deadlines, or the shorter queue for late checks, by itself.

## What we tried

All in the simulator, on hosts with cores. They are single seeds unless a range is given, and seeds differ by as much as some of the changes.

Seven validators on half a core, of which two flood within their caps (limits-18). The limit is a p99 of 3 s.

| | p99, s |
|---|--:|
| before | 11 to 18 |
| holding back, and a pause of one period | 13.9 |
| a pause in proportion to the backlog | 5.2 |
| a short pause that is renewed; held for a period after any queueing; the simulator's pauses hold frames that are on their way | 3.6 to 4.1 |
| the same with late pushes counted as queueing, with bundles and a floor | 3.6 |

We dropped the long pause. Liars that grant everything and then fall silent could have a slow validator stop reading honest authors for a minute, just when its signature is needed.
The simulator used to deliver all that was sent during a pause at its end, which real sockets do not. What is left is the first seconds of the flood, which are received before any rule can act.

**Capacity can fall without end.** Where work queues for its fixed costs, a batch takes longer than the horizon whatever the window. Each period then measures less than the last, and we saw windows of one transfer.
Ten validators on a third of a core, offered 4,000 a second:

| | acked a second |
|---|--:|
| the old rules, with a p50 of 5.6 s and eight changes of leader | 3,260 |
| as designed | 1,570 |
| a patience of two and four times as long (before bundles, against 1,340) | 1,830; 1,790 |
| the highest measurement of late, fading by 6% a period | 1,320 |
| a floor of half the first capacity: **kept** | 1,340 |
| a floor of all of it | 1,730 |
| the kept one, with a horizon of 2.6 s and a longer lead before "behind" | 2,160 |

Our wrong guess was that the fall was the cause. It is not: these hosts cannot carry 2,000 a second with any rules, since votes and results take nearly all of their CPU.
The old rules carried more because blocks came less often while checks were not starved. We kept the floor since it bounds the fall, and not for a gain. **On such machines throughput is now lower, and the excess is refused.**

**The horizon must grow with long intervals.** With 100 validators on a third of a core and 33 liars, a batch took 7 s against a horizon of 4.5 s. Then 36% of the transfers expired, and receipts paused for 12 s.
With the floor and a horizon of four intervals of each kind, 0.2% expired and the longest pause was 3.4 s. The p99 is still 52 s, so limits-21 stays open at that size.

**The simulator counts the SDK's backpressure as "busy",** since a real caller's `submit` waits then. That closed two cases of batches-4, and the small case of limits-21. Their transfers wait as long as before, but with their callers.

**A reserve of one largest transfer** made queues of eight transfers where the window was three, and the glut of limits-17 logged 69% of the caps. With two usual transfers it logs 88 to 91%, and the limit is 90%.
To count the rate cap's debt against the room removed nearly all repeats, but left the cap idle, at 88%. We did not keep it.

## The default cap

1.66 MB/s for each of 100 authors is 265,000 transfers a second with a fifth down, and helpers give only two thirds of theirs. It is now 2.56 MB/s.
The cost: liars can store 85 MB/s in place of 55 (limits-32), and the memory bound rises by 2 GiB for recent ids. The simulator's situations that are a part of the cap keep the old one.
We have not shown that 300,000 a second are carried. `hosts-peak-banks` acked 235,000, on simulated hosts whose four cores were full at the costs of an older build.

## One validator's limit

The core loop spent 27% of its time waiting for admission's lock, which the receipts' thread held for a whole block at a time. The core now leaves its news for whoever has the lock, and receipts go out in parts.
It also hashed each id again, and kept them in a table with SipHash. Admission now passes the ids on. We have not measured the new limit, which needs more than four cores.
