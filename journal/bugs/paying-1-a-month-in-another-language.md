# paying-1, payers-4, payers-7: a date with a month of an unlisted language passed for a new reference

**Found by** a reading of the code.

**How it showed.** `pay-file` told `2027-01` apart from `Kohi-27`, which is that month in Māori.

**Cause.** Any word that was not among the months of 40 languages made a label.

**Fix.** The shape decides. One word with one or two numbers that a date can have is not told apart from a date that shares a number, nor from itself with a day more or a century less.
A word that the payee has had with a number such as 500 is a counter's, so `INV-2027` may follow `INV-2026` beside `INV-27`.

**What failed.** A test from outside found that our first version refused `INV-7B` after `INV-7A`, and `2027-02` after `BONUS-2026` (payers-7). It also missed `4711-01` as `Kohi-11`, and its tests used a month that was on the list (payers-4).

**Still open.** `Kohi-4711` may become `Kohi-11`, and a date may be written out with a weekday. Those have the shapes of `INV-4711` and of any text with two words. To doubt them is to doubt nearly every reference, and then `--new` guards nothing.

**Test.** The cases with `kohi` in `what_spreadsheets_make_of_a_reference_is_noticed`. `an_unlisted_month_before_a_far_year_is_noticed` is expected to fail.

**Cost.** A payee that gets both `INV-27` and `2027-01` needs `--new=CODE`.
