# abacus-6: the check of zeros saw only one transfer of a reference

**Found by** a test of the outboxes' fixes from outside. a2ceeff6 has it.

**How it showed.** `000123` was rejected, and then paid plainly with the right amount. A row with that payee and amount under `123` was paid again.

**Cause.** The check looked only at the transfer that answers for the other spelling. That may be a rejection, a cancellation, a first fee or another payment.

**Fix.** An answer now also gives every other transfer that has taken effect under its key, and the check compares them all. If the key has too many to know them all, it refuses the row.

**Test.** `a_number_is_not_paid_again_with_other_zeros_whatever_else_has_used_it_first` has those five cases. The script that showed it now holds.

**Cost.** Up to seven more ids to look up for a used spelling. A number that eight transfers bear cannot be paid with other zeros.
