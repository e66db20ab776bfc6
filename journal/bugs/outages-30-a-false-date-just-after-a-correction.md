# outages-30: a false date just after a correction

Still open.

**How it showed.** `t2_receipts_balances_and_statements_have_the_true_date_once_the_clocks_are_right` paid just after all clocks were set back. Now and then that receipt still had the false date.

**Cause.** A validator keeps its peers' clock reports for 3 s. Those from before the correction make a quorum, so it serves. But they do not share its clock, so it keeps the old date until new ones come.

**What to try.** Forget the reports when the system clock steps, and ask again at once.

**Tests.** `t2_a_validator_whose_clock_is_just_set_right_has_the_true_date_or_does_not_serve` is expected to fail. Until it passes, the first test waits up to 10 s for the true date before it pays. Remove that wait with the fix.
