# ports-10: a validator that was told to stop could end with an error status

**How it showed.** Once, before 9e62154, a test on an overloaded machine saw a status other than 0 after SIGTERM. It kept neither the status nor the log. Over 8,000 later stops were clean.
**We do not know the cause of that sighting.** It may have been the first way below, which then lasted until after the validator had logged that it was ready. It was not the second: that test never asks `/safe-to-stop`.

So we read the code for every way from a stop signal to such a status.

| way | finding |
|---|---|
| The signal comes before the handlers are set. | **Real, and mended.** During recovery, and while a validator restarted itself, the signal killed it. A shell or a container shows that as 143. |
| A stop cancels work that a request waits for. | **Real, and mended.** `/safe-to-stop` took the cancelled write of its turn for a panic, and panicked itself, which aborts a release build. The client API already allowed for this. |
| A thread fails because a queue or the archive has closed before it. | None found. A closed queue ends a thread without an error, a closed archive is "unavailable", and nothing reads a thread's error after the stop has begun. We read each `expect`, `unwrap` and `select!` in the node, the API, the links, the archive, the replica and admission. |
| A runtime is dropped inside a task. | None found. The main thread keeps the shared parts until the runtimes that use them have ended. |
| The signal meets a restart, or the log cannot be written. | Mended earlier: [ports-12](ports-12-signal-during-restart.md), [ports-5](ports-5-log-that-cannot-be-written.md). |
| The last writes fail, or a thread fails in the same moment. | The status is 1, rightly. A full disk does not count as a failure. |
| The stop takes too long. | The validator has no timeout of its own. It waits for a disk that hangs, and systemd kills it after 30 s, which is safe. |

**Fix.** From its first step, a validator answers SIGTERM and SIGINT by exiting at once with status 0, until recovery is over and the orderly stop takes over. It does the same just before a restart. A request whose work a stop has cancelled gets no answer.

**Tests.** `a_node_that_is_told_to_stop_while_it_starts_exits_at_once_and_cleanly` holds the start at a named pipe. `work_that_a_stop_cancels_is_no_panic` calls the admin port's helper on a runtime that has stopped. Both fail without the fix. We did not force the second on a whole validator.

**What remains.** A signal kills any program before it has set a handler. Here that is until `node.toml` has been read, also after a restart. Nothing has been opened for writing by then, and systemd counts it as a clean stop.

**Cost.** None.

**Review.** The handlers overlap, so no signal falls between them, and the exit cuts a write only as SIGKILL would. A start that fails in the moment of a stop now ends with 0, where the signal killed it before.
We sent 678 signals within 0.3 s of a start. None was lost: 561 ended with 0, and 117 killed the program before it had logged anything. The validator was then ready and whole.
The README's line is back, because nothing shows that the sighting had one of these causes.

**A third way.** A validator that ran out of open files exited with 1. We reproduced and mended that as [guards-1](guards-1-out-of-open-files.md). It fits an overloaded machine, but again nothing ties the sighting to it.
