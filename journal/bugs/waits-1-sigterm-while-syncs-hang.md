# waits-1: SIGTERM did not end a validator whose syncs hung

**Found** by a test of faults in the field, from outside.

**How it showed.** The process was still there 45 s after the signal.

**Cause.** A stop joins every thread, and then syncs. Only its archiving had a limit.

**Fix.** 28 s after the signal the process logs why, and exits with 1, since the archive may lack something. The kernel may still keep a process whose thread it cannot interrupt.

**Test.** `sigterm_ends_a_validator_whose_syncs_hang_and_that_is_no_clean_stop`.

**Cost.** If the threads take over 3 s to end, the archive has less than its 25 s. The systemd unit kills it after 30 s anyway.
