# payback-2: `pay-file` pays 250.00 for `Rest of US$1,250.00,950.00` (open)

**Found by** an attempt from outside to break the fix of [cashier-2](cashier-2-a-semicolon-in-a-text.md). It takes a typed row that leaves out its last cell.

**Cause.** That fix sees a sum only after a space, and with no letter before it. It must let the sound row `INV-1,250.00,4711` through, as in [repay-5](seams-3-words-around-a-split-amount.md). No wider rule has been tried.

**Test.** `nor_is_the_end_of_a_sum_with_a_prefix_paid` is marked.
