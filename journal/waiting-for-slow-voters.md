# Waiting for slow voters

## The problem

With a third down, every quorum needs every survivor. One with a slow disk then halted all ([squall-2](bugs/squall-2-a-slow-disk-and-a-crash.md)), and on 100 real hosts one that stalled cost two rounds.
Each wait stretched only with a validator's *own* syncs. So the quick members gave each round up before the slow one's vote came, and they are f+1, which makes all join.

Any longer wait must not be one that liars can bring about in a stable network. Their odds against P6 rest on each lost election costing 1.2 s.

## The options

| option | what became of it |
|---|---|
| back off with each round that fails | Tried. Gaps of 24 to 33 s stayed, and liars can fail rounds during an outage. |
| go by the delays that members report (L11) | Tried. No gain from syncs of 1.5 s on. Liars that feign to be quick would hide the slow member too. |
| wait longer while only a quorum answers pings | Tried. It mends the elections, but liars can fall silent to get it, or only answer pings to prevent it. |
| the slow member does not join complaints while its own pledge is late | On paper. Once f+1 complain they keep each other complaining, so the leader falls as soon as the stall is over. Making that echo lapse would let liars strand a voter. |
| **wait until a missing voter complains (L13)** | Chosen. |

The thought behind it: a TC needs a quorum too, and a timeout is synced like a vote. So whoever can help to end the round could have voted instead, and if it will not, it complains by itself.
In a stable network the honest are a quorum. Each of them votes, or complains within the long timeout, so the longer wait never begins. It needs no new message, and no measure of another's speed.

## The attacks that shaped it

- **All wait for different blocks.** A leader can leave a vote behind in each of three closed rounds, at a third of the honest members each. All would then have an overdue vote, and none would complain. So only a pledge for the *next* certificate counts.
- **A member that gave a round up** never signs its commit vote, and would wait for itself. The same condition covers that.
- **Lost votes.** All have voted, and all wait. So the pledge is sent again.
- **A leader that closes rounds while no commit vote arrives** is deposed as before, since f+1 pledges must have come.

## The figures

The longest time without a receipt in six simulated seeds, in seconds. One of four members has slow syncs, and another dies 60 s before the load ends.

| added to each sync | 0.6 s | 1 s | 1.5 s | 2 s | 2.5 s | 3 s |
|---|--:|--:|--:|--:|--:|--:|
| before | 1.7 to 3.8 | 2.9 to 14.8 | 54 to 58 | 52 to 59 | 52 to 60 | 52 to 60 |
| after | 1.7 to 3.8 | 1.9 to 5.2 | 4.4 to 7.6 | 5.9 to 11.2 | 5.0 to 14.6 | 6.1 to 18.1 |
| after, if the leader is the one that dies | 2.1 to 4.6 | 3.2 to 6.6 | 4.7 to 5.5 | 6.2 to 6.4 | 7.6 to 9.8 | 9.0 to 15.2 |

Every transfer had its receipt in all of the later runs. No round failed but the dead leader's. What is left is the disk's own time: a vouch, a vote and a commit vote, each of which may wait for the sync before it.

Among 31 starved hosts at 150,000 a second with a third down, one survivor's disk stalled for 1 s, and then for 3 s. Before, the second stall cost a round, 20 hosts called themselves behind, and 4.5 s after it waits still reached 6.3 s. Now no round fails and none is behind.
With syncs that are 0.6 s late for 10 s, commits go on with either build, but only half of the load is carried. That is the windows' doing, and not the election's.

**Under attack nothing changed.** We ran the same fresh seeds before and after: 960 among ten, of `stall`, `stall-closely`, `mislead-one`, `spoil-elections`, `strand-one`, `hurry-one` and `decoy`, and 60 of `post-date`. The longest gaps had the same median, p90, p99 and maximum in each.
With the new rules alone we also ran 760 seeds of attacks among 4, 10 and 31, `backoff` and `restart-loop`. No gap reached 5 s. `leaders-stretch-patience` misses its limit in 10 of 100 seeds among seven, with either build.

## Wrong guesses

- **We first sent all of our open votes again after each long timeout.** That looked free. But the member that is waited for may be short of CPU, and it has to read them. With a swamped survivor among 13, the p99 of three seeds rose from 2.4, 2.9 and 4.4 s to 6.6, 10.1 and 7.9 s, and a test caught it.
  Now one pledge is sent, and only if no certificate has come for that long. Those seeds have 2.4, 2.9 and 5.3 s.
- **We took an uncommitted QC to mean that commit votes are next.** In an election it is of an earlier round, which all have given up. With syncs of 2.5 s every election failed again.
- **We counted only from the last commit.** A QC in between is progress too. Without that, syncs of 2 s still cost a round.
