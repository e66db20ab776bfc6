# epochs-37: a network that kept long intervals was judged as if they were short

**How it showed.** In the review of [epochs-12](epochs-12-slow-elections.md), by running the cases that its tests had dropped. A network with intervals of 2 s accepted a limit on deadlines below the 21 s that it needs,
and a 33rd member for whose batches its blocks had no room. Only a genesis that no ceremony has judged by the present limits can have such intervals, such as that of `localnet`.

**Cause.** To let such a network keep its intervals, the judge shortened them before all of G5's checks, and not only before their own.
It also took long intervals for a reason to exempt the network from those checks whenever the parameters stayed the same.

**Fix.** The former intervals widen only the range of the intervals. Every other rule sees the true ones.

**Tests.** `g5_long_intervals_that_are_kept_count_in_full_in_the_limit_on_deadlines` and `g5_long_intervals_that_are_kept_count_in_full_in_the_room_that_blocks_must_have` failed before.

**Cost.** None.

**Review.** By reading, we found nothing. The ceremony's limits are the same as before, no amendment can lengthen an interval beyond them, and no older test became looser.
