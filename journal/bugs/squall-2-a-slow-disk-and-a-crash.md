# squall-2: a slow disk and a crash stop all payments

**Open.** A test of flow control on real processes found it. `a2ceeff6` has it too.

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

**Proposed fix.** The long timeout must cover the slowest needed voter's window and syncs. Either let it grow with the rounds that have failed, or add the quorum's delay (L11), in both cases with a cap.
Liars can raise both, so the attacks on elections must be run again, against P6's odds. A slow member should also end its window once its own vote would complete a quorum.

**Test.** `p6_receipts_go_on_with_one_slow_disk_and_one_crash`, in the simulator, is marked. It has syncs of 2 s, and checks that either fault alone is borne.
