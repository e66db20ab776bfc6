# wild-5, -6, -13: the connector lacked the validator's care as a process

**How it showed.** One warning froze it if the log's reader had stalled, and aborted it on a full disk. SIGHUP ended it. 1,030 silent callers used up its open files, and no payment got an answer in 131 s.
A token that ended in a line break was taken, and every call then got 401.

**Cause.** Each had been mended for the validator, in code that only the validator ran.

**Fix.** `run_service` gives the connector the validator's log, signals, limit on a stop, and limit on open files. `log --follow` and `follow` get the log, and still end with their terminal.
The admin port's server moved to `PlainServer`, and serves both. It used to close its oldest connection when full, which here would often be a busy pool's. It now closes the one that has been idle longest.
The line that says "Serving" is written on a thread of its own, since standard output is often the same pipe. Both tokens, the webhook's secret and URL, and the database's URL are trimmed.

**Wrong guess.** One yield seemed enough to let an aborted connection close. On a busy machine the test still met "Too many open files", so the server now waits for it.

**Tests.** `connector_service.rs`, and those in `api/src/plain.rs`.

**Cost.** The connector's port speaks only HTTP/1.1.
