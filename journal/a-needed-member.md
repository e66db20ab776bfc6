# What a quorum needs of a slow member

## The problem

[On 31 real hosts](a-third-down-on-hosts.md), three runs of six stopped for up to 6 s when a third were killed. A starved survivor had fallen behind while no quorum needed it. Its window was 0.3 MB against 8, and its wait rose although it had fetched everything.

## The cause

The simulator shows the same once the three starved hosts lose 62 to 70% in place of 50%: a window of 0.25 MB, a wait of 4 to 5 s, and no receipts for seconds. We printed each part of the wait, and found one loop:

1. The executor lags, and that counts as a wait. The window shrinks.
2. D20 holds back every author, since all have more *unexecuted* than that window. It thus holds back what a quorum has granted.
3. Held batches fill the room for checks, 98 MB. Those that were certified meanwhile stayed counted there. So new pushes are dropped.
4. The member fetches what it has dropped, and pays for those bytes twice. Execution lags more.
5. Authors resend for their bundles. Those copies are up to 12 s old, and counted as late pushes.

100 real hosts confirmed it. One robbed host received all pushes, checked 8 of 1,128 a second, and fetched the same bytes again. Another, as robbed, kept up with ease once it was out of the loop.

## The design

| before | now |
|---|---|
| credit counts from the executed height, with an exception for backlogs | from the committed height, always (D4) |
| the executor's lag is a wait | only while most validators are no quicker, or beyond 20 s of loss (D2) |
| each author is held to our own window | to that, or to what f+1 authors have. So at most f are held, and they cannot make pushes seem late (D20) |
| a slow member executes at full speed | it slows execution, and fetches nothing, while batches wait (D22). Chunks, cuts and the archive follow |
| a member is slow while over twice the median | until it is near the median (L12) |
| the halving wait is 186 ms | 47 to 186 ms by the trip and the cores, and 372 ms at a slow member |
| the pace adds up to 186 ms | only until a tick carries 10 MB |

## What each change gains

Simulated, with 31 validators at 150,000 a second and ten killed in second 7. Cells give the p99 from second 11 in seconds, for two to four seeds. **Seeds differ by a fifth or more.** Each row adds to the one above.
In "behind", the three hosts lose 72% from second 2 to 7, and 50% otherwise.

| | lose 55% | lose 62% | behind |
|---|--:|--:|--:|
| b23c384e | not run; 2.0 to 2.8 at 57% | 7.3; 9.2 | not run; 9.7 to 12.7 at 87% |
| credit at the commit, and D20 | 1.85 to 1.91 | 6.7; 7.9 | 3.8 to 3.9, with execution at the lowest priority |
| D22 | 1.7 to 2.1 | 3.2 to 6.6 | 1.7 to 1.9 |
| a wider window at a slow member, and a shorter pace | 1.8 to 2.1 | 2.3 to 3.3 | |
| for comparison: slow members never execute | 1.6 to 1.7 | 1.9 to 2.7 | 1.3 to 1.4 |

So the first change ends the stops, and D22 clears the backlog. Neither helps a host that just keeps up. No fetches while giving way gained nothing in the simulator (3.3 against 3.3), and we kept it for what real hosts showed.
Statements up to five times a tick from slow members, and at once to a new proposer, took 14 to 19 ms from ordering, and nothing that we can tell from the p99.

With disks of 230 MB/s at the three, 13 validators carried 103,000 and 106,000 of 120,000 with D22, and 71,000 and 77,000 without.

**Ways to make execution yield:**

| | result |
|---|---|
| thread priorities: the batch lane and the log up, execution and chunks down | Noise at 55%: 1.73 against 1.88. On real hosts, other tenants take whole cores, whatever runs there. We changed none. |
| no block while the wait of the moment is high | Little. The wait is zero between two waves, and the executor then takes all that it has missed. |
| no block while the mean wait is high | **Worse than nothing:** 2.0 to 3.1 against 1.6 to 2.3. Catching up at full speed hurts more than a steady trickle. |
| a speed that falls with the wait, and a bearable wait that grows with the lag | Too mild. The window closed before the executor had yielded. |
| **kept:** a speed that falls quickly and rises slowly | above |

**Overload,** with 580,000 offered and all up, in seed 1:

| halving wait | carried, thousands | accepted p99, s | one core carries | half a core |
|---|--:|--:|--:|--:|
| 186 ms | 301 | 3.2 | 53 | 18 |
| 47 ms | 302 | 2.6 | 45 | 13 |
| 23 ms | 281 | 2.2, with less pace | 41 | 9 |
| 186 ms, and 16 times the least wait of four samples, as in CoDel | 239 | 4.3 | 46 | 13 |

A short halving wait also carried only 53% over a trip of 2 s in the model. So it now depends on the cores and the trip. 2 s would take running well under the capacity: the SDK's own wait is up to 0.5 s of it.
A shorter pace for all cost small machines up to a third, so it ends by the bytes instead.

## The result

At 086d6ee0, which has other changes of the same days too. Seeds from 700 on. "Before" is b23c384e.

    tidewater-lab sim --validators 31 --seeds 700..705 --weight 128 --situation starved-third-down

| ten of 31 | p99 before, s | p99 now, s |
|---|--:|--:|
| are killed | 1.40 to 1.71 | 1.34; 1.43; 1.34; **1.54**; 1.37 |
| are killed, with three survivors behind | 6.2; 6.1 | **1.6; 2.3** |
| are killed, and three lose 62% | 7.3; 9.2, in seeds 1 and 2 | **2.6; 3.2** |
| are slow; flap; withhold | 1.9; 2.3; 4.4 | 1.38; **2.1; 2.1** |
| grant all and never vouch; feign slowness | 1.7; not run | **1.8**; 1.12 |
| are killed, with 220,000 offered | 128,000 carried | 174,000 carried, with a p99 of **6.3** |
| none, with 580,000 offered | 3.3; 4.3 | **2.5; 2.6,** with 293,000 and 305,000 carried |

Calm waits in seed 700, as p50 / p99 in ms, before and now: `hosts-even` 526 / 635 and **545 / 680**, `hosts-banks` 531 / 734 and 538 / 721, `hosts-bursts` 582 / 1,511 and 575 / 1,241. One seed cannot show whether the first is a rise.

**Real hosts,** one run of each. Other tenants differ between runs. Three survivors lose half of their CPU unless a row says otherwise.

| hosts | before | after |
|---|---|---|
| 31, a draft without the last rows above | 135,000 a second; a stop of 2.1 s | **119,000; a stop of 3.7 s.** Its worst host lost 1.85 cores to tenants, against 1.1 |
| 31, that draft, three lose 65% | 103,000; a stop of 5.5 s | **84,000,** falling to 30,000; a stop of 1.0 s |
| 100, older processors that are nearly full when calm | 65,000; a stall of 4.6 s | 113,000; 3 s, with an election; **p99 10 s** |
| the same 100, all up, offered 450,000 | 159,000; accepted p99 4.8 s | 157,000; 3.8 s |
| 100 others, with the final code | not run | **p50 5.1 s, p99 19 s** |

On the first 100, the slow hosts were no longer the limit: they fetched nothing after second 9, and their lag shrank again.
On the others, a survivor had 0.84 cores for its validator. It was most often the last to get a push, and the last came 1.0 s late, yet it measured a wait of 0.12 s.
We suspected that only some of its links lag. [The cause](a-starved-members-intake.md) was the one thread that read them all.
 **No real run has met the target.** [Where the time goes](where-the-time-goes.md) has later runs.

## What we got wrong

- An executor that stood still for 4 s made the validator join from a checkpoint and restart (E14). That made our first trial of D22 far worse than none.
- The delay was capped by the lag between commits. When commits were late, that lag fell, and a thin disk got the whole backlog just when it was full.
- We first measured the loss in time. A real host was then among busy blocks for 20 s after its window had closed, and the network fell to 30,000 while it executed 60,000. It now counts bytes.
- Members that return look slow, and now stayed so. Their backlog counted as a wait too. So they took no parcels, and `third-returns` had a p99 of 11 to 20 s against 1.9. Seed 0 now has 1.75 s, but **catches up in 31 s, where the limit is 30** and b23c384e took 21. We have not traced that.
- A member with slow syncs put execution off for good, under any load. It served no client, and never declared itself ready for an amendment, so the dead could not be replaced.
- Under half may be slow, but receipts need f+1 honest executors. With three slow of seven and two liars, the p99 was 43 s.

## What is left

- A host that cannot store, vouch **and** execute at the rate sets the pace once it has lost 20 s. To go on without executing, it would have to keep blocks on the disk (C2), and rejoin from a checkpoint without a restart.
- Liars that feign slowness switch D22 off. If more than f honest executors cannot keep up while liars sign no results, receipts can wait for those 20 s. We ran neither on hosts.
- The crash's first three seconds still have a p99 of 2 to 3 s, for an election and for bundles whose checkers have died. We did not change them.
- We reproduced the stop in the simulator and on real hosts, but not with processes on one machine.
- Flooders are received before they can be held back, so limits-18 stays: its worst seed had 3.5 to 4.2 s with each halving wait.
