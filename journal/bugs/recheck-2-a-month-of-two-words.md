# recheck-2: `pay-file` paid a month of two words again

**Found by** reading the fix of second-1.

**How it showed.** `Hui-tanguru 2027`, which is February in Māori, was paid again as `Hui-27` and as `Hui-tanguru-27`.

**Cause.** Two words and a year were never taken for a date beside another label, so that `Pensja VIII 2027` could follow `Pensja VII 2027`.

**Fix.** That holds only if one has another word in place of the other's.

**Test.** `a_month_may_have_two_words`.

**Cost.** `Salary Bonus Feb 2027` after `Salary Feb 2027` needs `--new=CODE` if it has the same amount.
