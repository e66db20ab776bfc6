# payer-1: last month's file passed this month's totals

**Found by** a test of the paying programs from outside.

**How it showed.** February's name, count and total were given with January's file. The command paid nothing, said "Each row is paid once", and tied February's name to January's rows.

**Cause.** The figures were checked only if the run was new and some row was unpaid.

**Fix.** Figures that are given are always checked, and a run with nothing to pay leaves its name free.
A run that has begun must still take its own command again, although its rows are paid by then. Its rows are those that are open, or lie after its note in the log, so no new record is needed. The figures may be theirs, those of the open rows, or those of the whole file. That also refuses January's file and name with February's totals.

**Test.** `last_months_file_does_not_pass_this_months_totals`.

**Cost.** A paid file under a new name now needs its figures left out, or a count of 0.
