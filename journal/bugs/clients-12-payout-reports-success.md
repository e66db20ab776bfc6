# clients-12: payout.py reported success for a row that was not paid

**How it showed.** A row with last month's reference was refused, and the run said "the ledger shows each payout once". The same file with a byte order mark paid its first row twice.

**Cause.** It ignored the outcomes, and reconciled by reference alone. The mark became part of the first reference.

**Fix.** The whole file is read and checked first, as `utf-8-sig`. A bad row or a repeated reference gives its line number and exit code 2, and nothing is paid.
Success needs every outcome to be `APPLIED`, and exactly one debit for each reference, with the row's payee and amount. It costs nothing.

**Test.** `test_a_payout_run_succeeds_only_if_each_row_is_paid_once`.
