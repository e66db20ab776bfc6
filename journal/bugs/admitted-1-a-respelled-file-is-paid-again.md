# admitted-1: `pay-file` paid a respelled payroll again, on its own advice

**Found by** a test from outside of what the project's records admitted. It was new since 5a038357.

**How it showed.** One of 12 rows was rejected. A spreadsheet saved the corrected file with `101` for `000101`. The same command was refused with "choose a new name", and under a new name all were paid again. The count and the total were the payroll's true ones.

**Cause.** Only the totals guarded against a respelling, and the advice led around them.

**Fix.** A new run looks up each unpaid number with every other count of leading zeros, up to 20 digits. It is refused if the same payee has had the same amount under one. The memo does not count, since a spreadsheet changes that too.
The messages and the manual now say to pay corrected rows in a file of their own. Such a file has no paid row to respell.

**Options that lost.** A key made of the payees and amounts stops next month's payroll. So does a mark on a run with rejections, since nothing tells when its corrections are over. Guessing how dates are respelled is what [paying-1](paying-1-a-month-in-another-language.md) did, and ten bugs lived in those rules.

**Still open, as paying-1.** If every paid reference has changed in another way, as to a date, and the file gets a new name with its full totals, it is paid again.

**Tests.** `a_number_is_not_paid_again_with_other_zeros_even_under_the_true_totals`. `any_new_references_are_paid_…` demanded that `7` be paid after `007` with the same contents, which is this bug, and now pays `8`.

**Cost.** Up to 19 more look-ups in the local copy of the book, for each unpaid row whose reference is a number.
