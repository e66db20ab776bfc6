# teller-8: a run that had begun exited with 1

**Found by** a test of paying once from outside.

**How it showed.** A half-paid run was repeated while the account was frozen, the balance was low, or the key file was away. It exited with 1, as for a file that was never paid.

**Cause.** Code 6 was chosen by the error's type, and these errors are plain text.

**Fix.** A lack of cover gives 6 once the run has begun. A key or a genesis that cannot be read gives 6 except in a dry run, since nobody can then tell whether it has begun.

**Test.** `a_run_that_has_begun_is_open_after_a_freeze_and_pays_no_other_runs_row`.

## A row that is cancelled meanwhile

That refused the whole file, and the run's name takes no other. A run that has begun now pays its other rows, and its results show that one as a conflict. A new run is still refused, and so is any whose row may have been paid with other contents.

**Test.** `a_run_that_has_begun_goes_on_beside_a_row_that_was_cancelled`.
