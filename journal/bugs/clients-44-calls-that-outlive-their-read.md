# clients-44: a liar kept a thread and a socket for half a minute after each read

**How it showed.** In the review that found [clients-43](clients-43-liars-answer-in-turn.md). A liar answers slowly that the client should try again. The read ends without it, but its call is made five times, for up to 34 s in Python and 19 s in Java.
Python asked more validators than it needed, so a read did not even wait for the liar, and a client could leave such a call behind many times a second.
With one such liar of four, a Python thread that read balances for 12 s had 1,090 files open, the liar's ends included. With the fix it had 26.

**Cause.** Nothing told a call that its read was over. Rust drops such calls, and was not affected.

**Fix.** No call is repeated once its read is over, and Python asks only as many as it still needs. So a call outlives its read by one answer's timeout, and only a read of over 500 ms leaves any behind.

**Tests.** `a_liar_keeps_no_thread_busy_with_retries_once_the_read_is_over` in Python and, in its spelling, in Java.

**Cost.** A Python read waits 500 ms for a validator that has just gone silent, as in the other SDKs. An honest validator that has said "try again" for the whole of a read goes to the back of the line.

**Review,** by reading. An open call cannot be repeated once its read is over, on any path out of the read. Nothing was found.
