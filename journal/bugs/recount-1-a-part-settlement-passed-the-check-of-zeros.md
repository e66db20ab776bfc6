# recount-1: a part settlement passed the check of zeros

**Found by** a test of the fix for teller-9, from outside. That fix had caused it.

**How it showed.** A hold of 100.00 was settled for 60.00 under `000123`. A file with that payee, 60.00 and `123` was paid too.

**Cause.** The check compared a settlement's terms, and no longer what it had paid.

**Fix.** It compares both.

**Test.** `the_respelled_reference_of_a_part_settlement_is_not_paid_again`.
