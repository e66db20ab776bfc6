# A needed member does its past on spare time

**Among 31 this ends the collapses. Among 100 a swamped member [no longer fetches into its own queue](#fetching-into-its-own-queue), but its old pushes [still stop the simulated committee](#what-is-left).**

## The problem

With a third down, every quorum needs the slowest survivor. On 100 hosts, one that had fallen behind took in 53 MB/s of old pushes and fetched 39 MB/s more, while the others waited with two idle cores.
[The rules before](a-needed-member.md) let a slow member put execution off, but only for 20 s. After that it executed and fetched at full speed, and its lag shrank its grant.

In the simulator, among 31 at 150,000 a second, `needed-swamped` carried 70,000 to 91,000 at a p99 of 16 to 22 s, and `needed-lagged` about 70,000 at 45 s.

## The design

| before | now |
|---|---|
| the loss in bytes, its bound of 20 s, and the horizon that clears it | gone. The lag of a member that is outrun is no wait (D2) |
| execution is slowed by a delay, and fetching is either off or at full speed | one date paces both, and never stands still (D22) |
| it gains by the fourth root of a ratio, so one quiet moment released a burst | its speed grows by degrees, and falls at once |
| only slow members put their past off, above a wait of 124 ms | so do needed ones that are outrun, above 31 ms |
| 20 s was also what kept receipts alive if too many lagged | an author whose receipts are overdue takes no more load |
| a push waits in the outbox for as long as its link lives | it is withdrawn once its batch is committed and a horizon old (D23) |

**Who is needed.** Liars can answer pings and never vouch, so under load a peer counts only while certificates hold its word. One batch of each block is the sample. Liars that vouch for some batches can still hide a bare quorum. So a slow member puts its past off whether or not it seems needed.

**Receipts.** Liars can sign results only to laggards, who then all think that others will execute. No laggard can know better. The authors do know, so the throttle is theirs.

**Waves of restarts** can leave fewer than half of the members ahead, so that nobody is outrun by the old measure (C5). A member that lags by 3 s now also counts as outrun if f+1 have executed most of that.
We rejected "a lag over 4 s is never a wait": an overload of all executors could settle beyond that and stay there.

## What each change gains

Simulated, 31 validators. Cells give the p99 in seconds from the crash on, for seeds 821, 822 and 823. All carry 140,000 to 147,000, counted over those 23 s with the stall. **One seed differs from the next by up to a half.** Each row leaves one change out, on top of [stepping back](../docs/spec/dissemination.md#a-slow-member) and the other changes of the same day.

| | swamped | lagged |
|---|--:|--:|
| all of it | 2.6; 3.8; 2.4 | 2.9; 3.1; 2.8 |
| fetching is not paced | **7.5; 8.2; 5.9** | |
| the bearable wait stays 124 ms | 2.7; 3.8; 2.5 | 3.7; 3.6; 3.3 |
| no push is withdrawn | 3.1; 2.9; 3.7 | |
| old pushes count as a wait, and not as a reason to put the past off | 2.7; 2.6; 2.4 | |

This design alone, at its first draft, in seeds 811 and 812, as thousands a second / p99:

| | before | after |
|---|--:|--:|
| swamped | 91 / 16.5; 70 / 21.8 | 147 / 6.3; 147 / 4.4 |
| lagged | 73 / 45.7; 69 / 44.9 | 143 / 5.7; 138 / 3.5 |
| returns | 155 / 2.1; 171 / 7.3 | 153 / 2.0; 153 / 2.3 |
| overload, with the p99 of the accepted | 308 / 2.5; 286 / 2.6 | **300** / 2.5; **283** / 2.6 |
| a third withhold | 149 / 2.8; 149 / 2.8 | 149 / **3.0**; 149 / 2.8 |

**So the gain is in removing the bound and in pacing the fetches.** Withdrawing pushes gains nothing that we can tell from the noise, although a trial that dropped them at the receiver had gained much.
The simulator now holds batches at their sender once 2 MiB lie unread on a link, where it had let a receiver's queue grow without a bound. That alone bounds the old pushes, by the outbox, and "before" lacks it. So a part of swamped's gain is the model's.
We keep D23 because a full outbox otherwise refuses the *fresh* pushes, and a real one holds 4 MiB for each peer: 400 MB among 100. Leaving old pushes out of the wait gains nothing either.

**Real processes,** on an otherwise idle machine of 32 cores. Seven validators share 16 of them and are offered 100,000 a second. One is stopped for 93% of the time for 30 s, and then for 72%, when two others are killed. Three runs of each, in turn, counted from the crash:

| | p99, s | longest stall, s |
|---|--:|--:|
| 3dbf5dc7 | 5.7; 1.1; 2.9 | 2.9; 1.3; 2.9 |
| baaecd6d | 1.3; 1.2; 1.9 | 1.3; 1.2; 1.2 |

Both carried all of it, and kept every promise. The ranges overlap, since one old run was as good as any. A stopped process makes up for its pause on idle cores, so this case is milder than a starved host.

## What we got wrong

- The first draft let only slow or needed members put their past off. A swamped member's delays were too long for L12 to count, so it flapped to "not slow" and fetched at full speed. With "most pushes come after their commit" as a further reason, two seeds went from 6.3 and 5.1 s to 3.7 and 4.7. Later changes to stepping back seem to have made that moot.
- Withdrawing a push as soon as it is committed was worse in four seeds of five: 6.7, 4.9, 8.3, 7.7 and 2.9 s, against 6.3, 4.4, 4.1, 3.5 and 5.1.
- Sockets of 0.8 MiB in place of 2 changed nothing that we could tell.
- We did not build a fixed gain of a tenth, as the trial had. A needed member with idle cores would take ten minutes for a minute of lag.

## Fetching into its own queue

Among 100, `needed-swamped` carried 19,000 a second at a p99 of 31 s, with 14.6 s without a receipt, and fetched 9.3 times what was missing:

    tidewater-lab sim --validators 100 --seeds 917 --weight 64 --situation needed-swamped

We traced its first seconds at weight 128, and harsher faults among 13 and 31. There were four faults:

1. **A timeout freed the budget, although the answer was still coming.** The member made 4,485 requests in 8 s, and read no answer. Pacing limits the date of what is asked for, and not how often.
2. **The answers hid the queue.** Lateness needs recent pushes of half of the authors. Behind the answers too few came, so the wait read zero.
3. **The load did not seem heavy.** Blocks that a member learns of late do not count towards its rate, and a stall lowers that. One member was never paced in 35 s, with waits of up to 6 s.
4. **Its own clients lifted the pacing** until its executor was 3 s behind its own chain, which was itself up to 18 s late.

The quick case has 13 validators at 150,000 a second. One loses 72% of its CPU, and 55% of the rest until a third are killed at 14 s. Cells give the p99 in seconds from the crash on, for seeds 821, 822 and 823.
**That host is at its limit even after the crash, so any change to a run's course can double the figure.**

| | p99 | thousands a second |
|---|--:|--:|
| before | 32.5; 18.3; 16.7 | 16; 40; 63 |
| the draft, with all of the following | 5.8; 17.4; 10.7 | 141; 80; 90 |
| overdue answers do not count against the budget | 10.2; 17.4; 10.7 | 104; 80; 90 |
| a jammed member goes on asking | 12.1; 13.4; 13.0 | 103; 85; 71 |
| a jam is no lateness | 5.8; 17.4; 19.2 | 141; 80; 67 |
| missing pushes are no lateness | 37.4; 11.2; 12.5 | 37; 97; 82 |
| its own clients lift the pacing | 12.1; 23.8; 16.3 | 95; 46; 44 |
| a long wait is no heavy load | 10.1; 13.8; 10.5 | 127; 86; 109 |
| a lower rate ends the pacing | 5.8; 17.4; 10.7 | 141; 80; 90 |
| a wait of a horizon is no reason to lag | 5.8; 11.8; 10.4 | 141; 78; 109 |
| **as it stands** | 8.9; **22.6**; 15.6 | 121; 61; 61 |

Only the rule on its own clients gains in every seed. The last three of the changes show no gain. We keep two for what the traces showed.
A lower rate ends the pacing after all, since a slow disk could otherwise keep a member paced under a light load. That rule was still in every run here, also those of "as it stands". The budget alone took seed 821 from 32.5 to 13.2 s.
The final rules are narrower than the draft. They go by late pushes and not by the whole wait, so that a slow disk under a light load puts nothing off. And they count only missing pushes that are fresh and from live authors. That may have cost a part of the gain.

| other cases, one seed each | before | after |
|---|--:|--:|
| the test among 13, at 130,000 a second (the draft): copies fetched; p99 from 5 s after the crash | 2.6; 11.9 | 1.3; 2.5 |
| 31, with losses of 55% and 72%: thousands a second; p99 | 32; 14.5 | 75; 10.3 |
| 100, with the usual losses and the crash at 10 s (the draft): the same | 83; 7.5 | 97; **8.1** |
| there, requests until the crash | about 4,800 | 620 |
| there, with sockets of 400 KiB in place of 2 MiB | | 143; 2.8 |

**So among 100 the repeated fetches are gone, but the p99 is no better. What the sockets hold decides it.** We had dismissed that from runs among 31, where they hold a third as much in all.

Adding the lateness of pushes to the fetch timeout cut the copies from 2.0 to 1.3 among 31. It gained no time, alone or with the rest, so we left it out.

It costs a member that was paused under a light load some seconds of its catch-up, since that now begins paced. Answers that are lost on a living link can hold a member's fetches up for 10 s, if over f peers owe them. We timed neither.

## What is left

- **Among 100, swamped is still open ([swamped-1](bugs/swamped-1-old-pushes-before-fresh-ones.md)).** The member must read its old pushes before any fresh one. We have no finished run of the full case with the changes above.
  In a part of one, pushes were 18 s late shortly before the crash, so we expect that it still breaks P6.
- In one trace, a needed member with next to no spare time did its past in bursts. The speed jumps to the chain's as soon as the wait is bearable, and the answers come a trip later. A lower first speed is untried.
- **The crash still stops receipts for 1.6 to 3.7 s** in these cases, and that is the p99. A swamped survivor learns that it is needed over a second late, and in one trace then had 100 MB to check.
- A needed member whose wait stays over 31 ms never catches up under that load. It serves no clients meanwhile ([stepping-1](bugs/stepping-1-a-slow-member-turns-clients-away.md)).
- A slow member that nobody needs now lags until it joins from a checkpoint (E14), where it used to stay 20 s behind.
- The authors' throttle has a test of its rule, but no simulated liar signs results only to laggards.
- The 2 MiB that sockets hold is an estimate from their settings. We did not measure it on hosts.
