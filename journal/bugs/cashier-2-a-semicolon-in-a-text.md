# cashier-2: `pay-file` paid 4,712.00 for `Rechnung 4711; 4712;950,00`

**Found by** a test of the clients from outside.

**How it showed.** So it did in a typed row that left out its last cell. `Rest of 1,250.00,950.00` paid 250.00.

**Cause.** The check for a text that a separator has split ran only for commas. It also trusted every evenly spaced amount with decimals.

**Fix.** It runs for every separator. An amount is in doubt too if it completes a sum with which the text before it ends.

**Test.** `an_amount_that_a_comma_may_have_split_is_refused`.

**Cost.** Sound rows of those shapes, such as `INV-1;100;4711` and `Flat 1,100.00,4711`, need decimals, quotes or another order of columns.
A split row that looks like any other is still paid: that is [repay-5](seams-3-words-around-a-split-amount.md).
