# known-22: a quorum with old disks gives no receipts until it has caught up

**Still open.** Runs from outside (`git show 57083689:results/promise-runs.md`) found it in protocol version 3: five of seven came back with disks that were 26 s old, and receipts resumed after 64, 23 and 14 s.
Later runs took under 4 s, since they had missed little.

**Cause.** The two that are left must supply all five with every batch. They are too few to vouch for a checkpoint, or to sign a receipt. The simulator shows that the wait grows with what was missed:

| transfers a second | 5,000 | 20,000 | 60,000 |
|---|--:|--:|--:|
| no receipt for, s | 2.8 | 7.9 | 22.2 |

**No fix keeps the 10 s.** A receipt needs f+1 signers, so a returner must first have the state, however large that is. Serving one returner before the others would shorten the wait, but a liar could be that one. We did not build it.

**What we did shorten.** The two served at their usual budget, which exists to spare live payments. But no payment could end. A server whose last blocks lack their signatures now serves backlogs as fast as its link allows (D14).
Liars cannot bring that about, since f+1 honest members that keep up are enough. At 40,000 transfers a second, disks that are 26 s old now cost 7 s, where they cost over 10. Disks that are 56 s old cost 12 s.

**The wait no longer grows with the backups' age.** We had overlooked that a quorum's seal vouches for a checkpoint as well as f+1 peers do. Only a member that had accepted a loss, or came from an early epoch, made use of that.
Now every member does (E14), so returners that are `join_lead_s` behind join from the two that are left. Disks that are 116 s old cost under 10 s at 40,000 a second.
They still execute their way if they have missed less, if the quorum needs each of them, or if nobody holds the sealed checkpoint any more.

**Tests.** `e14_they_join_from_a_sealed_checkpoint_if_they_have_missed_much`. `p6_holds_when_five_of_seven_return_with_disks_that_are_26_s_old` holds. `p6_holds_when_they_return_with_disks_that_are_56_s_old` is expected to fail, by under 20 s.
