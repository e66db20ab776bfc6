# limits-35: a newcomer waited 24 s for an answer that a member's restart had lost

**How it showed.** Wide seed 696, with four validators and a batch interval of 100 ms: `a change is stuck`. Two newcomers executed nothing for 28 s.

**Cause.** A guest knows no round trips, so it waits for the longest fetch timeout. That grows with the batch interval, to 11 s, and each answer to another request renews it, up to double.
It had asked a member that was down. The member came back and served its newer requests, but the oldest one, which held up execution, was lost.

**Fix.** When a guest's link to a member comes up, it asks others for what that member still owed.

**Test.** `d13_a_guest_does_not_wait_for_an_answer_that_a_members_restart_has_lost`.

**Cost.** A guest may get those batches twice. A member that stays down still costs it one timeout.
