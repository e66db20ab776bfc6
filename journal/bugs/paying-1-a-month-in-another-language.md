# paying-1: a date with a month of an unlisted language passed for a new reference

**Found by** a reading of the code.

**How it showed.** `pay-file` told `2027-01` apart from `urt-27`, which is that month in Basque.

**Cause.** Any word that was not among the months of 40 languages made a label.

**Fix.** The shape decides. One word with one or two numbers that a date can have is not told apart from anything else that could be a date, nor from itself with a day more or a century less.
A word that the payee has had with a number such as 500 is a counter's, so `INV-2027` may follow `INV-2026` beside `INV-27`.

**Test.** The cases with `urt` in `what_spreadsheets_make_of_a_reference_is_noticed`. `1-2 > INV-2` was among those that are told apart, and has the shape of `1-2 > urt-2`.

**Cost.** A payee that gets both `INV-7` and `2027-01` needs `--new=CODE`.

A date that is written out with both a weekday and a month of an unlisted language has the shape of any text with two words. We did not close that.
