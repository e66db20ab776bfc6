# connect-3: 1.00 was paid for 1,250.00

**Found** by a test of `pay-file` from outside.

**How it showed.** `tw1…,1,250.00,INV-1` under `to,amount,reference,memo` paid 1.00, with the reference `250.00`.

**Cause.** A row of the right length was suspected only if a memo followed the amount. But a row may leave out its last cells.

**Fix.** A row is refused if it is valid with the two cells joined, whichever columns they are, unless one is quoted. The same goes for a comma in the cell before the amount.

**Test.** `an_amount_that_a_comma_may_have_split_is_refused`.

**Cost.** `100,250,rent` is refused. It must be `100.00,250,rent`.
