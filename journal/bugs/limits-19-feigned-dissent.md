# limits-19: one liar's timeout took the long timeout away from a quorum with a slow member

Mended for leaders, and still open for elections.

**How it showed.** By reading. A script with one slow voter, and one liar that gives up every round, then had leader after leader deposed.

**Cause.** Liars could make one honest validator time out alone, so any timeout had to be taken as a sign that a vote would never come.

**Fix.** They [no longer can](ordering-2-spoiled-elections.md). A leader now loses the long timeout only if those that have timed out, and those that answer no pings, are more than f.
An election that liars keep failing is followed by a [patient one](ordering-4-backoff.md) in the 8th round, where the backoff needed 13 to 20.

**Tests.** `l4_a_liars_timeout_does_not_depose_a_leader_that_waits_for_a_slow_voter` and `l5_a_liar_that_feigns_dissent_cannot_keep_a_slow_voter_out_of_every_election`.

**Cost.** If f liars withhold their votes and one more validator restarts, the leader is deposed after 2.25 s, not 0.75 s.

**What is left.** Seven elections may fail first, or f+1 in a committee of at most 15, where [liars cannot win more than f in a row](ordering-6-odds.md) and every (f+2)th is patient now. `l5_a_liar_cannot_keep_a_slow_voter_out_of_the_first_election` shows that. Letting only f+1 dissenters shorten an election would mend that, but one election looks the same in two cases:
a liar feigns dissent while an honest voter is slow, or a lying winner has misled one honest voter while another liar feigns to be slow. The second is inside the fault model and the first is not.
Waiting would make each of the liars' wins cost 3 s, and three wins would break P6.

**What failed.** We built that, and let an election end early only if its votes or timeouts rule a quorum out. The slow voter then got into the first election. But `leaders-hurry-one` with 31 validators
broke P6 in 8 of 150 seeds, with up to 20.7 s, against none without the change. So we undid it.
