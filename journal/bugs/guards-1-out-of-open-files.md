# guards-1: a validator exited when it could open no file

**How it showed.** We read which errors end the process, in search of [ports-10](ports-10-error-status-on-a-stop.md). Then we took away one validator's open files with `prlimit`. At its next cut it exited with 1: `cannot create state-….draft: Too many open files`.
Another process can cause the same, by using up the machine's files.

**Cause.** Every failure to write was fatal, except a lack of space. But a file that could not be opened leaves no doubt about what the disk holds.

**Fix.** `EMFILE` and `ENFILE` count as a full disk, also when the folder is listed. The log names the true cause.

**Test.** `a_validator_that_can_open_no_file_for_a_while_goes_on_afterwards`, on real processes. It failed before.

**Cost.** `/ready` says `disk full` meanwhile. A stop in that state still exits with 1, rightly, since it cannot archive.
