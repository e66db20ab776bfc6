# paying-1, payers-4, payers-7: a date with a month of an unlisted language passed for a new reference

**Found by** a reading of the code.

**How it showed.** `pay-file` told `2027-01` apart from `Kohi-27`, which is that month in Māori.

**Cause.** Any word that was not among the months of 40 languages made a label.

**Fix.** The shape decides. One word with one or two numbers that a date can have is not told apart from a date that shares a number, nor from itself with a day more or a century less.
A word that the payee has had with a number such as 500 is a counter's, so `INV-2027` may follow `INV-2026` beside `INV-27`.

**What failed.** A test from outside found that our first version refused `INV-7B` after `INV-7A`, and `2027-02` after `BONUS-2026` (payers-7). It also missed `4711-01` as `Kohi-11`, and its tests used a month that was on the list (payers-4).

**Test.** The cases with `kohi` in `what_spreadsheets_make_of_a_reference_is_noticed`.

**Cost.** A payee that gets both `INV-27` and `2027-01` needs `--new=CODE`.

## By what cannot be respelled

That left `2027-01` as `Kohi-2027`, `Kohi-4711` as `Kohi-11`, `1-2` as `Kohi-2` and dates with a weekday. They have the shapes of `BONUS-2027` and of any text with two words.

**Fix.** A spreadsheet changes neither payee nor amount. Where both agree, a wider rule holds, which needs no list of months: a format only adds or drops parts of a date.
So two references are in doubt if the numbers of one are among the other's, without centuries. Of two labels, the words of one must be among the other's too, and they must not be of one series.

A test found that this refused `Manager Salary Mar 2027` after February's, and `ACME-BILL-7-2` after `ACME-BILL-7` (repay-6). Now a shared word abbreviates no other, and a date with two words has a day.
We first asked that beside a plain date too, so `2027-01-15` was paid again as `Fri-15-Jan-2027` (second-1). It now holds only between two labels.
We also asked for a space, so `Fri-15-Jan` was paid again as `Friday-15-January`. Now only one appended digit sets such labels apart.
Beside a number up to 31, months of which one abbreviates the other, as `VII` and `VIII`, still need the code.

**Tests.** Those in `dates.rs`, and `nor_is_a_date_in_an_unlisted_language`, with a kept and a lost outbox.

**Cost.** `BONUS-2027` after `2027-01` needs `--new=CODE` if it has the same amount. More earlier payments are fetched for the check: a second payroll of 50,000 rows took 7.0 to 8.7 s, where it took 6.2 to 7.3 s.

**Still open,** always with a month in ASCII letters of none of the 40 listed languages, or with a weekday and no space. `Mon-01-Feb` has the shape of `SAL-JAN-7`, and `Sal` is Tuesday in Turkish.

| case | why no rule on texts can close it |
|---|---|
| The amount is corrected in the same save, and the shape is one of the above | It is `BONUS-2027` after a salary `2027-01`. |
| Both spellings are in such languages, and in different ones | `Kohi-27` and `Ianuali-27` are `JANPAY-27` and `FEBPAY-27`: next month's payroll. |
| The calendar changes too, or only the month is left | No number and no word is left in common. We tried to doubt every label without a number, and that refused `1-2` after `FIRST`, and payrolls with random codes. |
| The paid one had over 16 bytes, its outbox is lost, and the new one is a short label | Only a hash is known, as of every UUID. |

To doubt those is to doubt nearly every payroll, and then `--new` guards nothing. `an_unlisted_month_before_a_far_year_is_noticed_with_another_amount_too` and `also_in_two_unlisted_languages` are marked.

## Closed

`pay-file` no longer guesses. A new run needs the payer's own count and total, and those differ. See [the connector on books](../the-connector-on-books.md). Every pair of the deleted rules' tests, the two marked ones too, is in `no_respelling_is_paid_again`.

## Since the guesses went

Those rules were deleted for control totals. A number with other zeros [is looked up again](admitted-1-a-respelled-file-is-paid-again.md). What stays **open** is a file whose paid references have all become something else, under a new name and with its full totals: `a_file_whose_references_have_all_become_dates_is_not_paid_again` is marked.

We looked again for a refusal that needs no guess. There is none, since two histories give the command the same input. In one, `2027-01` was paid and has become `Jan-27`. In the other, `2027-01` was January's wage, and `Jan-27` is a payout of the same amount on 27 January.
Both have a new name and the true totals of the file, so one answer must serve both. "Not known" would then be the answer to every run that repeats an earlier one's payees and amounts, which is each fixed payroll. A switch that ends it would be given every month, just as the wrong totals are given here.
