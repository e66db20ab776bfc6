# payer-7: `pay-file` paid every row, and exited with 1

**Found by** a test of the paying programs from outside.

**How it showed.** With `| head -3` it paid 2,000 rows, and gave the exit code of a file that was refused.

**Cause.** The error of the last print was passed on. So was that of a results file that could not be written, unless the disk was full.

**Fix.** No failure to print changes the code. All that follows the run's note is one function, and any error from that gives 6.

**Test.** `only_the_rows_set_the_exit_code_of_a_run_that_has_begun`.
