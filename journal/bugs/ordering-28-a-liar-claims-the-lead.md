# ordering-28: a liar claims the best place, gets the lead, and drags

Open. Each member states its own round trip to a quorum, and nobody can check it (L3). So one liar in any region can claim the shortest, and is named within seconds.
It then names no successor, and delays each block by less than the timeout. In one of two simulated runs it kept the lead, and the median wait went from 0.48 to 0.83 s. The most that it can add is about 1.5 s.

**Why no rule mends it.** Voters would have to judge how fast a leader orders. With a third down, honest hosts took 600 ms to order a batch, and a liar that drags looks just the same.
A tighter timeout deposes honest leaders, and each election is [a try for liars](ordering-6-odds.md). [The review of the election](../keeping-the-election.md) has the other options.

**What there is.** The alert `TidewaterSlowLeader`, and [steps for operators](../../docs/monitoring.md#is-the-leader-slow) that end in removing the member.

**Tests.** `l3_a_liar_that_claims_the_best_place_and_drags_costs_little` is expected to fail, and holds the cost under 1.5 s. `deploy/alerts.test.yml` has a leader that drags by 400 ms.
