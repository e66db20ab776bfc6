# payback-2: `pay-file` paid 250.00 for `Rest of US$1,250.00,950.00`

**Found by** an attempt from outside to break the fix of [cashier-2](cashier-2-a-semicolon-in-a-text.md). It takes a typed row that leaves out its last cell.

**Cause.** That fix sees a sum only after a space, and with no letter before it. It must let the sound row `INV-1,250.00,4711` through, as in [repay-5](seams-3-words-around-a-split-amount.md). No wider rule has been tried.

**Fix.** `pay-file` no longer guesses. A new run needs the payer's own count and total, and those differ. See [the connector on books](../the-connector-on-books.md).

**Test.** The row is among those of `an_amount_that_a_comma_may_have_split_is_refused`.
