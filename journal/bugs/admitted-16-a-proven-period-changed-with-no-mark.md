# admitted-16: a proven period changed with no mark

**Found by** a test of what the project's own records admit.

**How it showed.** Clocks were two hours behind for one payment, which got a date before a proven period. Both of its balances rose by 700.00, and nothing was marked.

**Cause.** `back_dated` had only what was made within the period by the ledger's time.

**Fix.** It has all that was made since the period began, and what was made after its end is `booked_late`. The CSV's first row, `balance --at` and the camt.053 say so, and the latter gets a new `Id`. [No period can be closed for good](known-14-a-proven-period-gains-a-payment.md).

**Test.** `t2_a_proven_period_lists_what_has_changed_its_opening_balance`, and the vectors of dates in Python and Java.

**Cost.** While the ledger's time is ahead, `back_dated` also repeats earlier payments that had a true date. No reader can tell the two apart.
