# clients-8: with a full disk the command aborted although it had paid

**How it showed.** With standard error on `/dev/full`, a slow payment, or one whose receipt could not be written, ended with exit code 101.

**Cause.** `eprintln!` panics when it cannot write.

**Fix.** `output::note` ignores the failure, and a lint keeps the printing macros out of the command. `wallet open` and `governance submit` also exited with 1 when they could not print a success. They no longer do. It costs nothing.

**Tests.** `a_full_disk_does_not_turn_a_payment_into_a_failure`, `a_full_disk_does_not_turn_a_slow_payment_into_a_failure`.
