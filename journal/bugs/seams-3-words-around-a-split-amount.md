# seams-3, repay-5: `pay-file` paid 2,027.00 for `Rent Jan 15, 2027,$950.00 USD`

**Found by** a test of the clients from outside.

**How it showed.** So it did for `950.00 usd`, `Rs 950.00` and a dozen other ways to write the amount.

**Cause.** To let the memo `Rent 01.2027` through, the fix of [again-7](again-7-an-amount-with-its-currency.md) had been narrowed to a list of what may stand around a number.

**Fix.** The row's shape decides first. If its amount is a whole number, and it is also too long or oddly spaced, or that number is the year after a day, any later cell with a digit could be the amount.
Otherwise a number with two decimals counts too, unless a word of over three letters comes before it.

**Test.** `an_amount_that_a_comma_may_have_split_is_refused`.

**Cost.** A whole amount before the memo `INV 104.12` needs its decimals. `Rent January,2027,about 950` still pays 2,027.00: nothing sets it apart from a sound row with a memo.
That is what is left of repay-5, in which a test got round the first fix with evenly spaced rows. To refuse every whole amount before a memo with a digit would close it, and refuse sound files of b1e7e849.
`also_if_the_row_has_the_shape_of_a_sound_one` is marked.

## Closed

`pay-file` no longer guesses. A new run needs the payer's own count and total, and those differ. See [the connector on books](../the-connector-on-books.md). The marked row is among those of `an_amount_that_a_comma_may_have_split_is_refused`.
