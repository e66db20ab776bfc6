# strain-4: the lab's check called a handover from outside a fork

**Found by** a test from outside, which changed keys in a network that the lab had started.

**How it showed.** `tidewater-lab check` reported P1 as broken: "block 5 should have ended its epoch". The network was sound.

**Cause.** It fetched handovers only if its own plan of faults had a change.

**Fix.** It always fetches them.

**Test.** `the_check_follows_a_handover_that_no_plan_has_made` failed before.

**Cost.** One more round of calls in each check.
