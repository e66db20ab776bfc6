# limits-52: the test of smaller queues failed now and then

**How it showed.** `a_connection_that_stays_is_held_to_the_smaller_queues_of_a_new_roster` failed in a full run of the tests, and then in 155 of 400 runs on two crowded cores.

**Cause.** The test was wrong. After two frames of 100,000 bytes it expected 200,000 bytes of credit to be taken. But a reader that waits for a third frame holds the other 50,000 too.
So it passed only if it looked before the third frame arrived, which also means that it had not seen the reader stop.

**Fix.** It now waits until the reader holds exactly the new limit of 250,000 bytes, and then demands that only two frames were delivered. It passed 1,500 such runs. The links are unchanged.

**Review.** It was stricter about the reader's stop, but no longer checked what a frame costs: any price from 83,334 to 125,000 bytes passed. It now first sends exactly two frames, and makes the old check, which then has no race.

**Second review.** It now makes every check of both earlier forms.
