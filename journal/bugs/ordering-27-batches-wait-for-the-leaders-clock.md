# ordering-27: batches waited for the leader's clock

**Found** by the simulator's campaign. On 576df9c0, wide seeds 21001872 and 21003325 of four ended with "served 7 of its last 54" and "served 0 of its last 18".
Both have a `max_clock_skew_ms` of 5,000, and clocks that are 4.99 s apart.

**Cause.** A leader dated a block at most half of the skew ahead of its own clock. So the batches of an author that was a whole skew ahead waited for the other half. On a calm network the longest wait was 3.9 s.

**Our wrong guess.** We thought that voters with slow clocks would have to wait instead, if leaders dated further ahead. But a leader that is a whole skew behind an author has the slowest clock itself.

**Fix.** A leader may date a block up to one skew ahead of the slowest live clock, its own included, and at least half a skew ahead of its own. Pings show those clocks. So no honest voter waits longer than before.
A liar that feigns a slow clock brings the old limit back, and nothing worse.

**Test.** `a_clock_that_is_ahead_within_the_skew_delays_no_transfer` was marked as expected to fail. The campaign's mark has gone too.

**Cost.** A lying author can have an honest leader date blocks nearly a skew ahead, as a lying leader always could.
