# ordering-23: on a large and slow test network, one dead leader had every later one deposed

**How it showed.** We killed the leader of 300 simulated validators on hosts of one core, with intervals of 2,000 and 1,000 ms ([campaign-4](campaign-4-older-failures.md)).
Each later leader was deposed after about 4 s, for as long as the load lasted. The median wait rose from 1.8 s to 12 s. P6 held.

**Cause.** A new leader gets everyone's backlog of certificates at once. By the trace of a smaller run, some miss its first block, and the next block is a whole interval later.
Since [epochs-12](epochs-12-slow-elections.md), a leader could be late by only 500 ms of that interval. So it was deposed, and the election left the next one a backlog too.

**Fix.** That limit is now 10 ms for each member, if that is more. Nothing changes with up to 50 members, or with a block interval of up to 500 ms. The ceremony accepts at most 200 ms.

**Test.** `l4_the_leader_of_a_large_committee_may_be_late_by_a_whole_long_block_interval` fails without it. The runs on the right are of a trial build with no limit, which is the same at these sizes.

| p50 / p99, s | before | after |
|---|--:|--:|
| the first case: 300 validators, 5,000 a second | 8.4 / 16.6 | 2.6 / 6.6 |
| 100 validators on a third of a core, 500 a second, seed 0 | 7.2 / 22.8 | 3.9 / 7.6 |
| seed 1 | 3.5 / 7.6 | 3.6 / 8.4 |
| seed 2 | 3.7 / 7.3 | 6.0 / 12.8 |
| seed 3 | 7.1 / 23.1 | 5.2 / 10.7 |
| seed 4 | 4.5 / 11.1 | 6.1 / 10.6 |

Before, leaders were deposed to the end of the load in the first case and in seeds 0 and 3. After, that happened in none. Seed 2 got worse: it drew a slow winner.

**Cost.** On such a test network a dead or lying leader keeps the lead for longer: by 0.5 s at these intervals, and by 1.5 s at the longest.

**What else we tried,** in seed 0 only. Twice the block interval gave 4.1 / 9.1 s. No head start for a new leader (L4) gave 4.7 / 11.2 s, but would help liars on every network.
On hosts of half a core the fix does not help, and leaders are still deposed in turn.

**Review,** by reading. No network that the ceremony accepts changes, so neither does its bound of 10 s. A lying leader gets the timeout twice, to propose and to commit, so it gains twice the cost above: 1 s, and 3 s at the longest.
With 200 members or more and a block interval of 2 s, it can then hold a certificate for 8 s before an election begins. Such a test network cannot count on 10 s against a lying leader.

A second review, by reading, found nothing: the limit changes a timeout, and no rule of safety.
