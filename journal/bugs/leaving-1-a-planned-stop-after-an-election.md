# leaving-1: soon after an election, a planned stop of the leader costs another

**Open.** The independent check found it on real processes.

**How it showed.** Among four idle validators, three SIGTERMs to the leader took 1.2 s each, and no round failed. Then one leader was killed, and came back. Each of the next four SIGTERMs took 4.1 s, and ended in an election. Among seven under load, each left 0.85 s without a leader.

**Cause.** An election's winner keeps the lead for its least stay (L3), which is 32 s once a deposed leader answers again. That holds for one that is leaving too. Its stop gives up after 4 s, and the others count it as deposed.
So the next winner's stay is 128 s, then an hour, then a day. In a rolling restart that follows the leader, this feeds itself, and a badly placed leader can then stay for a day.

**Why we kept the rule.** Both ways out give liars more tries at [breaking P6](ordering-6-odds.md), and we had no time to model the new odds.

- If a leaving leader passed the lead on at once, a liar that claims the best place would get it for sure, where an election gives it one chance in three.
- If a leader that had announced its stop did not count as deposed, every lying leader would announce one.

**Test.** `l3_a_planned_stop_soon_after_an_election_costs_no_round` is expected to fail.

A check of clients' records under faults met it again, as witness-5: after a leader's crash, the next leader's planned stop failed a round in three runs of three.
