# squall-2: a slow disk and a crash stop all payments

**Fixed.** A test of flow control on real processes found it. `a2ceeff6` has it too.

**How it showed.** One of four had syncs of 600 ms, and so had its signer. That cost nothing until another crashed. Then no receipt came for 12 to 30 s, again and again, even at one payment a second.
P6 assumes "enough disk", and the simulator excuses syncs over 100 ms, so no seed had shown it. But this disk never stalls.

The simulator slows only the data folder. These are the longest times without a receipt in six seeds, of four validators with a crash 60 s before the load ends:

| added to each sync | 60 ms | 600 ms | 1 s | 1.2, 1.5, 2, 2.5 and 3 s |
|---|--:|--:|--:|--:|
| longest gap | 0.9 to 2.0 s | 1.7 to 3.8 s | 2.9 to 14.8 s | 52 to 60 s, which is about the rest of the run |

**Cause.** Every wait stretches with a validator's *own* syncs, so the slow member and the quick ones disagree on how long an election takes. This is round 9 of seed 0, with syncs of 1.5 s:

| second | what happens |
|--:|---|
| 42.6 | The election begins. |
| 43.0 | The two quick members vote for the same candidate. |
| 44.95 | The slow member votes for it too, and begins to write that down. Its window is a step, which includes its syncs: 2.35 s. Nothing ends it early, since the dead member's candidate never comes, and two of four are not over half. |
| 45.24 | The quick members complain. Their long timeout is a fixed 2.25 s from their own votes. Two are f+1, so all give the round up. |

The slow vote needs 1.5 to 3 s more to be synced. In round 8 it came together with its sender's timeout. So each round certifies a block and commits none: from second 29 to 54, rounds went from 6 to 11, the certified height from 112 to 117, and the committed height stayed at 104.
Nothing ever lengthens the quick members' waits. The backoff applies only while no quorum answers pings, and pings touch no disk. A patient election allows the same long timeout.

**What was tried first.** None of these was a whole fix. These are the longest gaps in the same six seeds:

| change | syncs of 1 s | 1.5 s | 2 s |
|---|--:|--:|--:|
| none | 2.9 to 14.8 s | 54 to 58 s | 52 to 59 s |
| A: the long timeout times the rounds without a commit, up to four | 2.9 to 11.2 s | 31 to 33 s | 24 to 28 s |
| B: the long timeout is at least three of the quorum's delays (L11), up to 9 s | 2.9 to 7.4 s | as with none | as with none |
| C: the window ends once half have voted for our best candidate, and not only over half | 2.9 to 6.0 s | 42 to 47 s | 41 to 43 s |
| D: the long timeout is 9 s while only a quorum answers pings | 2.9 to 7.4 s | 9 to 15 s | 40 to 42 s |
| C and D | 2.9 to 6.0 s | 9 to 15 s | 40 to 43 s |

A or B adds nothing to C. We had expected most of B, and did not trace why it does nothing from 1.5 s.

**A second cause lies behind the first.** With C alone and syncs of 2 s, elections succeed, but each leader is deposed within about ten seconds. With C and D one leader stays, and commits go on from second 34 to the end.
Yet clients are told `behind` by the thousand. By our reading that is C5: a commit counts from its block's date, and these come too long after it.

**Fix.** It has five parts. [The design](../waiting-for-slow-voters.md) has the options and the figures.

- L13: a late commit is waited for up to 6.75 s a step, unless a member whose vote is missing complains.
- L5: a validator that has not voted follows the candidate that half have voted for. Its own may be better, and have come too late for the others.
- C5: a commit that a quorum's pongs show to be the newest keeps a validator ready, however old its block is. H11 still goes by the date.
- L4: a round that lacks a quorum without those that have given it up is complained of after 750 ms, however slow one is. A needed member that restarts gives up two rounds, and the slow one waited each out at its own pace: 15.5 s without a receipt at syncs of 1.2 s, and now 7.4 s.
- One sync of a signer's mark serves all pledges that wait. It served 16, and a validator makes 25 a second, so from about 0.6 s a sync its backlog grew to 16 syncs, unseen while nobody needed it.
  Only real processes showed this, since a simulated signer has no queue: with the first three parts, syncs of 1 s still stopped receipts for 24.6 s.

On real processes the longest gap fell from 29 s to 5.4 s with syncs of 0.6 s, and from 24 s to 8.3 s with 1 s. The machine was shared.

**Tests.** `p6_receipts_go_on_with_one_slow_disk_and_one_crash` has lost its mark. New are the two beside it, ordering's `slow_voters.rs`, `one_sync_serves_all_that_has_queued_behind_the_last`, and `c5_a_slow_quorums_commits_keep_a_validator_ready_but_are_no_witness`.

**What is left.** A payment takes three to six of the slow member's syncs, so from 2 s each a gap can pass 10 s, although no round fails. And f liars that complain can still depose a leader beside a member whose syncs take over a second, as in [limits-19](limits-19-feigned-dissent.md).

**Cost.** None in a stable network. If a needed member's disk hangs for good, the others complain after 6.75 s in place of 2.25 s. They could not end the round without it anyway.
