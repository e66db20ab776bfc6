# ordering-27: batches wait for the leader's clock (open)

**How it showed.** On 576df9c0, `sim --validators 4 --wide` ended with "served 7 of its last 54" and "served 0 of its last 18" in seeds 21001872 and 21003325, of 7,900.
Both have a `max_clock_skew_ms` of 5,000, and clocks that are 4.99 s apart. Their clients try another validator after 3 s. Both pass `--without clock-offsets`.

**Cause.** A leader dates a block at most half of the skew ahead of its own clock. So the batches of an author that is a whole skew ahead wait for the other half: 2.5 s here, and 0.5 s by default.
On a calm network with such clocks, the longest wait rose from 0.45 to 3.9 s.

**Why it stays.** If leaders dated further ahead, voters with slow clocks would wait instead (V2). Keep the default skew, or the clocks close.

**Tests.** `a_clock_that_is_ahead_within_the_skew_delays_no_transfer` is marked, up to 5 s. So are the campaign's seeds with `clock-offsets`: one in 1,000, if no transfer waits for 25 s.
