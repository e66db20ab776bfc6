# ports-13: refused and cancelled calls held memory that no limit counted

**How it showed.** We measured a validator's resident size against the 512 KiB that its plan allowed for a connection.

- A client left no room for its refusals, and then sent trailers on those streams: 1,900 references to one field, a byte each. With 64 streams, a connection held 8.6 MiB.
  It may have 128, and there may be 2,048 connections.
- A client that read nothing opened calls and cancelled them. Four connections grew the process by 43 MiB in 15 s, within their rate.

**Cause.** A refusal waited for room with its stream open, and `h2` keeps trailers until somebody takes them. And `h2` forgets a cancelled stream only when its turn to be written comes.

**Fix.** A refusal is handed to `h2` whole, which closes the stream. An admitted call's inbox throws trailers away, and a body that the call does not want. A head may have 100 fields, as over HTTP/1.
A connection for which `h2` remembers over 512 streams is closed. The plan allows 1 MiB for a connection: 127 refusals and an unfinished head take 491 KiB, without TLS.

**Tests.** `refused_requests_keep_no_trailers` and `a_client_that_reads_nothing_cannot_pile_up_cancelled_calls`. Both fail without the fix. The first attack now holds 153 KiB a connection.
The trailers of admitted calls and the limit on fields have no test of their own.

**Cost.** The bound rises by 256 to 1,024 MiB. The count of streams needs the `unstable` feature of `h2`, so an upgrade may take it away. That would not compile.
Its debug assertions are off, because they panic when a connection is dropped with such streams.

**Rejected.** Counting requests while the socket is blocked. A client that reads a few bytes now and then would start the count again.

**Review.** We measured a real process with TLS against twelve kinds of connection that read nothing: unfinished handshakes and heads, pipelined HTTP/1, refusals, pings, and the admin port. One held too much, which is [ports-28](ports-28-heads-that-repeat-the-request.md). The others held at most 257 KiB each.
