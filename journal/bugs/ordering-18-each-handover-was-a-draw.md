# ordering-18: each handover was a new draw, and a liar could force one every 10 minutes

**How it showed.** In the simulator, with 16 validators, one member changed its keys three times, and the four epochs had four leaders.
Liars win a third of such draws. That gave them about 80 tries a day at [breaking P6](ordering-6-odds.md), in place of six.

**Cause.** Every epoch began with an open election.

**Fix.** In a committee of 16 or more whose members stay the same, the proposer of the epoch's last block beats all others in the next epoch's first election.
If it is dead, the draw decides as before. A committee that takes turns is left as it was: a sure win would let liars win f+1 times in a row there.

**Tests.** `l5_a_large_committee_keeps_its_leader_through_handovers_that_one_member_forces` failed before. `l5_the_leader_of_the_epoch_before_is_favoured_in_one_election_only` holds the limit.
With 31 validators across the world the leader stayed in all 18 handovers, in 9 of them with a third down.

**Cost.** A liar that leads at a handover is sure of one election, so each of its six tries is three times as likely to succeed.
A validator that restarts just then does not know the incumbent. If the quorum needs its vote, the handover takes one more election.

**What is left.** If the first election fails, the second is open. By reading, liars can bring that about if f+1 honest validators are much nearer to each other than to the rest:
they hurry those into round 2, so that the others give up round 3 (S6). Favouring the incumbent twice would give a lying one two sure wins.

**Review.** Validators can differ on the incumbent, since one that lags takes the proposer of its own newest block. That only ranks candidates, so it cannot fork the log.
With 1 to 15 of 16 believing in another, in none or in a non-member, one election failed at most (`l5_validators_that_differ_on_the_leader_of_the_epoch_before_lose_one_election_at_most`). The next is open, as above.

**Later.** [The leader now opens the epoch without an election](../a-handover-without-an-election.md), in committees of any size. The tests of this attack are in ordering's `handovers.rs`.
