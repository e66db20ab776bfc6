# ports-22, ports-23: a gRPC stream that was not read made its client's other calls hang

**How it showed.** In the review of the line that [limits-16](limits-16-overload.md) added. A client left the server no room for answers, as one does that has stopped reading.

- **ports-22**, caused by that line. Under backpressure, one such `Submit` stream kept the client's turn. No other submission of that credential was answered, over HTTP either.
- **ports-23**, which is older. Such `FollowLog` streams kept all of the client's threads for reads, so its lookups were not answered. By reading, eight addresses could do that to all strangers.

Both lasted as long as the streams stayed open.

**Cause.** `tonic` asks a stream for its next message while it still holds the last. The work for that message began, and took a turn or a thread. Then the server waited for room for the last message, and nothing drove that work on.

**Fix.** `one_by_one` makes both streams wait once after each message. `tonic` then passes the message on, and the next is begun only when there was room for it.

**Tests.** `a_stream_that_is_not_read_keeps_no_turn_to_submit` and `streams_of_the_log_that_are_not_read_keep_no_thread_for_reads`. Without the fix, neither got an answer in 30 s.

**Cost.** Two small messages no longer share a frame. That is lost in the noise, as the review found.

**Review.** Both tests fail without the wait. By reading, the JSON stream and gRPC over HTTP/1 begin no work that then stands still.
We timed streams of 5,000 pages, with server and client on one thread of a busy machine, twelve times each. A page of one record took 14 to 51 µs of CPU with the wait, and 14 to 52 µs without. One of 100 took 54 to 94 µs, and 49 to 93 µs.
