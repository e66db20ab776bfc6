# history-6: a stop that archived nothing exited with 0

**How it showed.** A test of storage and coded history from outside found it. SIGTERM during the recovery after a crash gave status 0 and no error. After the wipe, 0 of 5,000 payments were left.

**Cause.** Until recovery had ended, a signal exited with 0. So did a signal during a restart after a join, a stop whose archiving failed or timed out, and the end of the input under `--exit-with-stdin`.

**Fix.** All of these exit with 1, and all but the last say to keep the data folder. A start is still cut short at once, since a recovery can take longer than a service manager waits. The last case had hidden a flaw in our own test of coded history: waiting for a process closed its input, so its "clean stops" archived nothing.

**Tests.** `a_node_that_is_told_to_stop_while_it_starts_exits_at_once_and_calls_that_no_clean_stop`, which demanded status 0 before, and `a1_a_stop_fails_if_its_archive_is_away`.

**Cost.** A service manager shows a stop as failed while the archive is down.
