# tally-2: f+1 slow clocks date payments back into an outage

**Found** by a check from outside of clients' requests against the promises.

**How it shows.** All were down for 22 s. Two of four, or three of seven, came back with the time at which they had stopped. A hold was then settled 12 s after its expiry, with a receipt dated before it was signed. By reading, f liars and one slow clock do the same.

**Cause.** The fix of [record-1](record-1-one-slow-clock-dates-payments-back.md) adds the lag of f+1 peers to a block's greatest age, so that one fast clock and f crashes cause no halt.

**Fix.** No peer's clock widens any limit now, and V5 judges a paying block by the voter's own system clock. Adding only the lag that the rest of a quorum shows did not help with two of four. [The decision](../own-clock.md) has the numbers and the price.

**Tests.** `t2_two_slow_clocks_of_four_date_no_block_back_into_an_outage`, `t2_four_slow_clocks_of_seven_date_no_block_back_into_an_outage` and `t2_two_slow_clocks_of_four_date_no_block_back_into_a_pause_of_all`.
