# turncoat-5: slow look-ups set a statement's pace, in Python and Java

**Found** by a test with one liar, from outside.

**How it showed.** A payee's statement needs the hold of each settlement. A liar answered each look-up truly after 0.45 s, so a statement of 2,000 would have taken 15 minutes.

**Cause.** Each look-up was a new read, which asked a second validator only after 0.5 s.

**Fix.** These look-ups begin with the validator whose last one was quickest. While that took over 50 ms, another is tried, up to f+1. So the pace is about that of an honest one.

Our first version kept each time for good. One slow moment, such as a cold JVM's first signature check, would then have put the honest validator behind the liar for good. Old times now shrink after each slow look-up, so the others are tried again.

A fixed limit would have moved honest validators of another continent to the back, and with them the preferred one. This rule compares them, and leaves the line alone.

**Tests.** `test_a_liar_with_slow_look_ups_does_not_get_to_give_every_hold`, `SlowLookUpsTest`.

**Cost.** These look-ups may go to a validator that does not know the client's credential. Where all validators are far away, a liar is tried again now and then. They are still made one at a time.
