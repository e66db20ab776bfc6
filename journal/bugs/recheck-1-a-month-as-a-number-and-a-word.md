# recheck-1: `pay-file` paid `2027-02` again as `Mon-01-Feb-2027`

**Found by** reading the fix of second-1.

**How it showed.** Both files had the same payee and amount, and both were paid. So it went with `Fri-15-Jan-2027` and `1/15`.

**Cause.** The numbers of one had to be among the other's. But the month is a number in only one, and the other may add a day. Our tests' dates were in January, whose 1 is that day too.

**Fix.** The numbers are not compared any more. With the same payee and amount, any plain date and any label of two words with a date's shape are in doubt.

**Test.** `a_date_with_two_words_is_noticed_whatever_numbers_it_shows`.

**Cost.** `ACME-INV-7` needs `--new=CODE` if its payee has had that amount under `2027-01`. With another amount, such a date is still paid again, as a part of [paying-1](paying-1-a-month-in-another-language.md).
