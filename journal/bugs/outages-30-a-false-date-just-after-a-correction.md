# outages-30: a false date just after a correction

**How it showed.** `t2_receipts_balances_and_statements_have_the_true_date_once_the_clocks_are_right` paid just after all clocks were set back. Now and then that receipt still had the false date.

**Cause.** A validator kept its peers' clock reports for 3 s. Those from before the correction made a quorum, so it served. But they did not share its clock, so it kept the old date until new ones came.

**Fix.** When its system clock steps, a validator forgets the reports and asks again at once. Its question carries its own new clock, so peers that were corrected earlier hear of it too. It does not serve until a quorum has answered.

**Tests.** `t2_a_validator_whose_clock_is_just_set_right_has_the_true_date_or_does_not_serve`, and the first test, which again pays as soon as the network is ready.

**Cost.** One round trip without service after a clock is set back by over 5 s.
