# limits-35: a newcomer waited 24 s for an answer that a member's restart had lost

**How it showed.** Wide seed 696, with four validators and a batch interval of 100 ms: `a change is stuck`. Two newcomers executed nothing for 28 s.

**Cause.** A guest knows no round trips, so it waits for the longest fetch timeout. That grows with the batch interval, to 11 s, and each answer to another request renews it, up to double.
It had asked a member that was down. The member came back and served its newer requests, but the oldest one, which held up execution, was lost.

Seed 30386 showed the same wait with a member that lied. A guest forgets who was silent when it restarts on a snapshot, so it never caught up.

**Fix.** Where the round trip is unknown, only the timeout's margin grows with the batch interval, so the wait is 1.9 s at most, plus the usual lateness. When a guest's link to a member comes up, it asks others for what that member still owed.

**Tests.** `d13_a_silent_peer_whose_round_trip_is_unknown_costs_seconds_at_the_longest_interval`, `d13_a_guest_does_not_wait_for_an_answer_that_a_members_restart_has_lost`.

**Cost.** A guest may get those batches twice. On slow machines, its first requests may time out before it has learnt how late answers are.

**Review.** By reading, and by the wide seeds in [the register](../wide-seeds.md): an answer that comes after the shorter timeout still lengthens the next one, and a liar that reconnects moves only its own requests to others. We found no sibling.
