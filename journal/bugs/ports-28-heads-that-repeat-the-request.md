# ports-28: a stranger's connection could hold six times what the plan allows

**How it showed.** In review of ports-13, on a real process with TLS. A client that read nothing made 128 gRPC calls with a `grpc-encoding` of 16,000 characters.
Each connection then held 6.4 MiB, where the plan allows 1 MiB. With 2,048 connections that would be 13 GiB.

**Cause.** The gRPC library repeats that header in its error, at three times the size. The error is in the answer's head, which waits in `h2` after the call has ended, so no limit counted it.

**Fix.** An error's text of over 1 KiB is left out. The same attack now holds 175 KiB a connection.

**Test.** `the_head_of_an_answer_is_small_whatever_the_request_holds`, which fails without the fix.

**Cost.** None.

**Review.** By reading, no other head repeats anything of the request. A refusal has a fixed text, and HTTP's errors repeat it only in their body, which counts as the client's memory.
