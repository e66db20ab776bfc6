# ports-5 and ports-11: a validator aborted or froze when its log could not be written

**How it showed.** With standard error on a closed pipe or a full disk, validators ended with SIGABRT. With a pipe that nobody read, one stopped executing and ignored SIGTERM.

**Cause.** Each thread wrote its own lines, and blocked there. The logging library reported a failed write with `eprintln!`, which panics when it fails too.

**Fix.** One thread writes all lines, from a queue of 1 MiB. A line that finds no room, or cannot be written, is dropped, and a warning later says how many were.
The queue is flushed for at most 2 s before an exit, a restart or a panic's message. A validator that has failed exits after 5 s even if it cannot say why.

**Tests.** `a_log_on_a_full_disk_stops_nothing`, `a_log_that_nobody_reads_stops_nothing` and `a_validator_that_fails_exits_although_nobody_reads_why`. All three fail without the fix.
Both first proofs now end as their controls do.

**Cost.** SIGKILL can lose the last lines.

**Rejected.** The `tracing-appender` crate has such a queue, but as far as we know it prints its own troubles at an exit, which is the same fault. We did not try it.
