# clients-10: Java leaked a socket for each answer that was not HTTP

**How it showed.** With one member that answers "garbage", 200 refreshes left 196 more open files.

**Cause.** The JDK's `HttpClient` does not close a connection after an invalid status line, and offers no way to close it.

**Fix.** The SDK uses Apache HttpClient, which closes the socket of a call that fails. A timer cancels a call at its deadline, and the head of an answer has limits too.
`HttpURLConnection` was considered and not tried: its timeout is for each read, and `disconnect` can wait for a reader that a liar keeps busy.

**Test.** `anAnswerThatIsNotHttpLeavesNoSocketOpen`.

**Cost.** Four more jars. A thread that is interrupted in the middle of a call ends that call first, within its deadline.
