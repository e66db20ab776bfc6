# dial-1: a hold of 10 s lasted an hour

**Found by** a test of the fix for [admitted-10](admitted-10-fast-clocks-ended-every-hold.md), from outside. That fix had caused it.

**How it showed.** A connector paid while the validators' clocks were an hour ahead. They were set right, and it placed a hold of 10 s. The payee settled that after 30 s.

**Cause.** A hold's life counts from the date of a signed block, in case the client's clock is slow. The client kept that block for 30 s, with its false date.

**Fix.** A kept date that is ahead of the client's clock is read afresh for each hold. If that fails, the client's own clock counts, since a hold that is too short only expires.

**Test.** `e25_a_hold_is_not_counted_from_a_false_date_that_has_been_set_right`.

**What stays.** A hold that is placed while a quorum's clocks are ahead counts from their date, so it lasts longer by their lead. The client cannot tell that from a slow clock of its own.

**Cost.** A client whose clock is over 1 s slow makes one more confirmed read for each hold.
