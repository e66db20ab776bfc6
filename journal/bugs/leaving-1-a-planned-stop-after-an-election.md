# leaving-1: soon after an election, a planned stop of the leader costs another

**Fixed.** The independent check found it on real processes.

**How it showed.** Among four idle validators, three SIGTERMs to the leader took 1.2 s each, and no round failed. Then one leader was killed, and came back. Each of the next four SIGTERMs took 4.1 s, and ended in an election. Among seven under load, each left 0.85 s without a leader.

**Cause.** An election's winner keeps the lead for its least stay (L3), which is 32 s once a deposed leader answers again. That holds for one that is leaving too. Its stop gives up after 4 s, and the others count it as deposed.
So the next winner's stay is 128 s, then an hour, then a day. In a rolling restart that follows the leader, this feeds itself, and a badly placed leader can then stay for a day.

**What we rejected.** Both of these give liars more tries at [breaking P6](ordering-6-odds.md).

- If a leaving leader passed the lead on at once, a liar that claims the best place would get it for sure, where an election gives it one chance in three.
- If a leader that had announced its stop did not count as deposed, every lying leader would announce one.

**Fix.** A leader that is leaving during a long stay passes the lead on at once, to an heir that it draws by lot among all who are fit to lead. The heir serves the rest of the stay.
The stop would have brought an election, which is a lot among the same members, so the odds need no new model. The lot is the hash of the last block and the member's index, so a liar gains nothing by its claim, or by withdrawing it.

On real processes, after a leader's crash and return, three stops of the leader in a row took 1.1 to 1.2 s and failed no round. With `a2ceeff6` each took 4.0 to 4.1 s and failed one.

**Tests.** `l3_a_planned_stop_soon_after_an_election_costs_no_round` has lost its mark, and the check from outside no longer excuses an elected leader's stop.
`l3_a_leaving_winner_draws_its_heir_by_lot_and_that_serves_the_rest_of_its_stay` replaces a test that such a leader keeps the lead. It has that test's attack: a liar that claims the best place.

**Cost.** A turn at maintenance that lapses without a stop now moves the lead too, and so gives liars one chance in three that they did not have.

A check of clients' records under faults met it again, as witness-5: after a leader's crash, the next leader's planned stop failed a round in three runs of three.
