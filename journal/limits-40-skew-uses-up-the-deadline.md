# limits-40: the skew can use up all the time that a deadline may have

**How it showed.** Two wide seeds with four validators, at a048d67. Both had a `max_deadline_ahead_ms` of 10 s and a `max_clock_skew_ms` of 5 s.

- In 221147 two clocks were 5 s ahead, and block time followed them. Transfers expired, and no receipt came for 16.7 s. It holds without `odd-amendments`.
- In 220689 the founders' clocks were 2.5 s behind. Two newcomers were whole and kept declaring, but never counted as ready. It holds without `odd-limits`, and without `clock-offsets`.

**Cause.** A deadline is chosen at half of the limit, so here 5 s ahead. One skew later it has passed, and one skew earlier it is at the very limit. `check_workable` does not compare the two parameters.
We did not trace the declarations of 220689 to their end. The simulator's clients date by the true time, and the SDKs may do better.

**It is open,** and we tried no fix. The likely one is to demand a limit of several skews, as for the lifetime of batches.

**Test.** `p6_a_limit_on_deadlines_that_the_skew_can_use_up_is_refused` is expected to fail. It shows that these parameters are accepted, and not the halt.
