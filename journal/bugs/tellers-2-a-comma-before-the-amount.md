# tellers-2: `pay-file` took a part of a reference for the amount

**Found by** a test of the paying programs from outside.

**How it showed.** `Rent Jan 15, 2027,950.00,` paid 2,027.00.

**Cause.** The check of [connect-3](connect-3-a-split-amount.md) knew one comma, between digits, with no space, and before an amount with decimals.

**Fix.** Any text before the amount that has no quotes may hold any number of commas. A row is refused if a later cell is then a number, and its amount is whole, is spaced unlike the row, or the row is too long.

**Test.** `an_amount_that_a_comma_may_have_split_is_refused`.

**Cost.** `INV-1,100,4711` must be written with `100.00`, or with quotes.

`A 1.12,1.13,80.00` is still read as its cells stand. It is also the sound row of an invoice, an amount and a tax.
