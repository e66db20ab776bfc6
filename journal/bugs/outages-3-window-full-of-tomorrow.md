# outages-3, limits-23: after its clock was far ahead twice, a validator took transfers and never batched them

**How it showed.** `/ready` said 200, and no transfer got a receipt. Restarts did not help.

**Cause.** Its own batches, dated tomorrow, were not sent again after a start, but still filled its window until they expired.

**Fix.** They are kept, since this clock may be the wrong one, but take no room in the window. They also hardly arise now: a validator ignores such a step (T2), and one that starts
far ahead of the commits that it sees is behind (C5), and takes no transfers.

**Test.** `d6_batches_that_a_wrong_clock_dated_far_ahead_never_fill_their_authors_window`.

**Cost.** None that we know of.
