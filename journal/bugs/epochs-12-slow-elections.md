# epochs-12: at the longest intervals, a few elections that liars win break P6

**How it showed.** A simulated run with `batch_interval_ms` and `block_interval_ms` at 2,000 gave no receipt for 13 s. With 13 validators, four wins in a row took 20 s.

**Cause.** An election collected candidates for a batch interval, and then waited for three fifths of a leader's timeout, which was two block intervals. So each that failed took 4.4 s.

**Fix.** A candidate waits for no block interval, so an election's deadlines leave that out. The window is at most 50 ms for each member, since a small committee's candidates are small and go to few.
And a leader may be late by at most 500 ms of the block interval, which takes 1.5 s off the first timeout.

**Tests.** `p6_holds_against_a_few_wins_also_at_the_longest_intervals` was the expected failure, and passes. `p6_holds_against_a_few_wins_in_a_large_committee` is expected to fail.
`l5_an_early_voter_holds_no_certificate_against_the_winner_while_it_waits` and `leaders-hurry-one` made the window long through the batch interval. They now set the window too, so that it is as long as before.

**Cost.** Links must carry a candidate to everyone within 50n ms, or a leader is replaced only in a patient election. We made no runs on real starved machines.

**What was left.** From 40 validators on, the window was still 2 s, and three wins in a row broke P6. Small committees were not safe either: a winner that [carries only junk](ordering-6-odds.md#a-third-attempt)
gets a leader's timeout, which includes the block interval. With every message at 175 ms, a lying leader and three such winners took:

| batch / block interval, ms | 13 validators | 40 validators |
|---|--:|--:|
| the shortest | 5.8 s | 5.8 s |
| 400 / 200 | 6.9 s | 6.9 s |
| 500 / 250 | 7.5 s | 7.5 s |
| 1,000 / 500 | 9.7 s | 10.7 s |
| 2,000 / 2,000 | 14.8 s | 18.8 s |

**Why no timer mends that.** A liar that shows its candidate late looks just like an honest winner on a slow link, and those links are why such an interval is chosen.
A shorter window [leaves such a network without a leader](../three-hundred-validators.md). So does a long window for only the first election, after any outage. We weighed both on paper only.

**Second fix.** The ceremony and amendments refuse a batch interval over 400 ms, and a block interval over 200 ms (G5). By [the table of a recovery](../../docs/spec/ordering.md#how-long-a-recovery-takes),
three wins then take 9.2 s at worst, and with 500 and 250 ms they would take 10.1 s. A test network on starved machines may keep longer intervals, but not lengthen them.

**Tests.** `p6_holds_against_a_few_wins_in_a_large_committee` and `p6_holds_against_a_few_wins_if_the_winners_carry_only_junk` use the longest intervals that are accepted. They took 17.9 and 16.7 s before.
`g5_blocks_must_be_able_to_carry_the_batches_of_the_next_committee` now needs 320 members, at 200 ms, to reach its rule. `p6_a_limit_on_deadlines_that_the_skew_can_use_up_is_refused` now tries intervals that are accepted. The simulator's and the lab's amendments keep to the new limits.

**Cost.** A real network of 100 needs 0.8 cores for each validator to have intervals that suit it. One of over 250 gets shorter intervals than suit four cores, and so spends more CPU.
At the limits, liars still need one win fewer than at the defaults for 100, which is a part of ordering-6.

**An independent review.** The two tests that moved to accepted intervals were no longer as strict, and hid [epochs-37](epochs-37-kept-intervals-were-not-counted.md). Their old cases are back, on test networks.
The one with 320 members fails without its rule. `p6_holds_against_a_few_wins_in_a_large_committee` keeps its attack and its limit, and finds the longest intervals by asking the judge, so it follows any later change of them.
The simulator's `amend-rules` draws the same random numbers, and is cut short only where the judge would refuse it. The lab's still changes the parameters, and is checked as before.
By reading, no guide, charter or fault file sets an interval that is refused. `localnet` and the lab do not hold genesis to the limits, so their networks on starved machines are as exposed as before.
