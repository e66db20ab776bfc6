# record-1: one slow clock dated payments back into an outage

**Found** by a check from outside of clients' requests against the promises.

**How it showed.** All four validators lost power for 26 s, and one came back with the time at which it had stopped. When it won the election, a payment got a receipt that was dated 25 s before it was signed.
With a batch lifetime of 300 s, a hold was settled 260 s after its expiry. A liar could do the same.

**Cause.** A timestamp had no lower bound but its parent's. Voters compared only a block's separate date with their clocks, and most blocks have none.

**Fix.** V2 has a lower bound. Nobody votes for a block or candidate that is over two tolerances old, which is 4 s by default. Two things widen that, and liars alone control neither:

- The voter's own window and timeout, so that a slow network still gets its votes.
- How far f+1 live peers' clocks are behind its own. Without that, one fast clock and f crashes would halt the network, which they did not before.

We weighed having a validator compare clocks before it stands. That would not bind a liar.

**Tests.** `t2_one_slow_clock_dates_no_block_back_into_an_outage` failed in 11 of its 24 seeds. `t2_a_validator_with_a_fast_clock_still_votes` guards the second exception, and `v2_blocks_that_all_arrive_or_are_checked_long_after_the_greatest_age_still_commit` the first.
That one first asked for four blocks in an hour. With messages of 12 s there is only one, with the rule or without it.

**Cost.** With f members down, a clock that is over 4 s slow now stops all payments until it is set right. Blocks that a partition has held up for that long get no votes, so an election follows.
With messages of 4.5 or 6 s, commits come as seldom as before, every five to ten minutes, but have a third of the blocks. Checks of 5 or 12 s lose nothing.
Only voters that run this release refuse, and no format has changed.
