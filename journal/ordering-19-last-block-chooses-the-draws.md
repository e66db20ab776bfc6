# ordering-19: the leader of an epoch's last block can choose the next epoch's draws

Still open.

**How it showed.** By reading, and then in a test. An epoch's draws start from the hash of the last block before it. The proposer can try many dates for that block,
and work out the liars' tickets for each. With 200 tries, five liars of 16 won 39 of 48 draws, where 15 are their share.
By arithmetic, 10,000 tries let 33 liars of 100 win five draws in a row about four times in ten. That takes a few minutes of one core, and can be spread over many.

**Cause.** The draws must be unknown while members choose their keys, and the only later fact that all agree on is made by one leader.

**What limits it.** The liar must lead when the epoch ends, and since [ordering-18](ordering-18-each-handover-was-a-draw.md) handovers seldom give it the lead. In a committee that takes turns, liars still win at most f draws in a row.

**Test.** `l5_nor_can_the_leader_choose_them_to_suit_the_liars`, which is expected to fail.

**What we weighed, on paper only.**

| idea | why not |
|---|---|
| let the draws run on from epoch to epoch, or take them from the leader's signature | Liars then know them early, and each chooses a key that wins one draw for sure. |
| take them from an earlier block, or from many | The proposer of the last of those chooses in the same way. |
| take them from the signature on the handover | Each quorum makes another, so validators would differ. |
| a threshold signature | It would mend this, but needs a shared key that is made anew for each committee. |
