# A third that withholds, reads, crawls or flaps

## The problem

Such a third should cost no more than a dead one. Among 31 simulated hosts, three of them starved, the p99 from second 11 was 1.46 s with a third dead, and 4.4 s with a third that withheld its batches and read old history. Real hosts gave 4.2 s.

## Where the time went

We printed each validator's wait, lag and requests for each second, and each slow transfer's way. All of this is seed 700.

- **Withholding alone costs little.** Without the readers, the median was 0.7 s, which is better than with the dead. After 3 s of finding out who is silent, each second's p99 was 0.9 to 1.8 s.
- **Readers took half of every holder's serving budget.** A backlog was guaranteed 32 of the 64 MB/s. Eight usable holders must serve 31 MB/s each to those who were left out. So honest fetches timed out, the askers shunned the honest holders, and lagged by 3 s.
- **Blocks were served at 4 MB/s to each reader,** with no limit for all together.
- **A slow member never yielded,** since that took a late batch of its own, and it authors none. A withholder's batch needs every one of its holders, so the starved one held it up for 2 to 5 s.
- **Honest authors then fed the withholders.** Those who lagged turned their clients away, and the rest handed off half of all transfers, in turn, also to the liars. An author also took itself for busier than it was, since it did not count the batches that it fetched.
- **With a third that returns or flaps, the starved lost their excuses (D8).** A cautious author has f, and gave them to members so far behind that they would never have checked.

## What each step gained

The p99 from second 11 of `starved-third-withholds`, in seconds. Each row has the ones above it. **Seeds differ by as much as the later steps do,** and any change sends a seed on another course.

| step | seed 700 | seed 701 |
|---|--:|--:|
| before | 4.4 | |
| readers of blocks share one rate; a slow member serves at the floor; backlogs yield to the server's own wait; excuses by delay | 4.6 | |
| **fresh batches have a budget of their own;** sources that have pushed to us come first | 2.9 | 2.2 |
| the SDK is wary of a validator that it has left for being slow | 2.5 | 2.3 |
| late authors get parcels last; fetched batches count in the mean | 3.4 | 2.1 |
| that row without the SDK's change | 4.7 | 3.4 |

The second row took `starved-third-returns` from 2.6 s in its worst second to 1.4, and `-flaps` from 2.3 to 1.9. `-slow` went from 1.9 to 2.3.
After the table we halved the backlog's budget, gave late authors no parcels at all, and rebuilt the SDK's change. We did not measure those three alone.

With all of that, and with credit at the commit, which lets a starved executor lag:

| `starved-third-` | p99 from second 11, s | of the first seconds, s |
|---|---|---|
| `down`, before, seed 700 | 1.46 | 1.8 |
| `slow`, seeds 702 and 703 | 1.46 and 1.32; **1.85** | **4.1 to 5.2** |
| `flaps` | 1.43; 1.50 | 2.7 to 2.8 |
| `withholds` | **1.77, 1.86 and 2.54; 2.15** | **3.3 to 3.9** |
| `returns`, seed 702, the worst second from 5 s after the return | 1.05 to 1.39 | |

Several figures for one seed come from the variants below, none of which showed a gain. **So withholders still miss the target.** From second 16 on, most seconds had 1.0 to 1.5 s.
Before that, nearly all slow transfers are those that went to a liar. Its batches need every liar too, and the liars' own hosts are flooded by the history that they ask for. The SDK leaves a validator only once it is 1.2 s slower than another.

## What we tried and did not keep

| | result |
|---|---|
| Shrink a slow validator's window in the SDK to 1 | When all are slow, all windows shrink, and transfers are refused. The preferred validator now gets one transfer at a time instead. |
| Yield at a wait of 6 ms in place of 23 | 4.9 and 2.1 s, against 2.5 and 2.3 |
| Yield only to the server's own wait, and not to its late batches | The backlog came 7% sooner. We could not judge it on thin uplinks, where another fault hid it. |
| Give an attempt up after two laps in place of three (F9) | The worst second with a slow third fell from 5.2 to 4.1 s in one seed. Another still had 5.2 s, and the withholders' figure rose. |
| Keep taking clients while execution waits for a fetch | 2.0 and 2.3 s, against 2.5 and 2.2 |
| Serve old data slowly to a peer that signs new results | Not built. It would beat our adversary, but a liar need only stop signing. |

We had expected to need a redesign, in which execution passes over a withheld batch. The fetch hides behind the commit, so that was never the cost.

## Those who return

They vote at once, and so waits are normal within 5 s. But they get their backlog at about 40 MB/s each in the simulator, and at 20 to 30 on real hosts, where the log grows by 75. So their lag grows for 20 to 50 s before it falls.
They could serve one another, since their uplinks are idle. We did not build that. [A quorum with old disks](bugs/known-22-a-quorum-with-old-disks.md) is now served without a budget.

## An election that took 10 s

Wide seed 22001171 went 10.2 to 10.4 s without a receipt under many unrelated changes. All had restarted at a handover. One honest member's links came up late, so its fence covered two more rounds, and the second of those was patient.
Two liars complained in it and did not vote, and the others waited 2.25 s for them. But a member that complains is not slow. Such members no longer count as voters that may yet come (L5).
Over 24 courses the longest gap fell from 10.4 to 8.4 s, and most fell by 1.8 s. Liars that keep silent instead still get that time, so [ordering-6](bugs/ordering-6-odds.md) stays.

## Restarts in waves, and new keys

`maintenance` among 100, seed 900, at 150,000 a second and before credit at the commit. Every transfer had its receipt.

| | longest stall, s | worst second's p99, s |
|---|--:|--:|
| ten waves of ten | under 1.1 | 1.92 |
| all change their keys | 1.08 | **5.45,** and one wait of 6.6 |

That worst second is the one in which the changes are submitted, seconds before the handover. Each weighs 128 times too much here, [as before](a-handover-without-an-election.md), so this run cannot judge them.
Among 31, `maintenance-keys` had a stall of 0.64 s and a worst second of 1.49 s.

Ten real processes at 2,000 a second shared three cores of a very busy machine, where calm seconds had a p99 of 1.2 s. The waves had 2.4 s at worst, and the handover a stall of 1.55 s and 3.7 s. No wait was over 3.8 s, and P1 to P7 held.
A comparison on a quiet machine was lost to a mistake in our script, and its loads were too high for its cores. **So the 2 s at a change of keys are not shown on real processes.**

## The campaigns

| what ran | seeds | failed |
|---|--:|---|
| drawn, wide, coded, books, recovering and handovers, among 4 and 7, before these changes | 1,440 | 31000010, in two parts |
| the same kinds, with credit at the commit | 712 | none |
| 21 situations among 100 or 31, one fresh seed each | 21 | `hot-spot`, as marked |

In seed 31000010 a member's syncs take 100 ms, so it steps back (D21), and served 11 of its last 57 transfers. The check demands a fifth, and is older than that rule. b442b7c6 demanded only one of any member with a slow disk. A review found that looser, since it also excuses one that has not stepped back, so we took it back. That seed still fails. A check as strict would count only what was sent while the member had not stepped back.
`third-returns` among 31 is on an edge. Seed 0 had 1.93 s before, 2.7 s with these changes, and 13 s with credit at the commit. The returners then counted as slow for long, and so got no parcels. Letting them help again gave 1.79 s.

| mark | state |
|---|---|
| limits-21 | The small case holds in all 20 seeds, and has lost its mark. We did not trace which change did that. Among 100, seed 0 still carries 2,155 of 4,000 a second, so a backlog gives a p99 of 57 s. |
| known-22 | The marked case holds. The mark has moved to disks that are twice as old. |
| campaign-22, limits-17 | Not run among 100, and not tried again. |
| campaign-1, -40, -41 | They need 100 processes and a whole machine, and did not run. |
| wild-10 | It stays. By our arithmetic a leader learns of its slow signer after 0.15 s at best, and its closing block takes 0.5 s more to be signed. With the way to the voters, that is the whole timeout of 0.75 s. |
