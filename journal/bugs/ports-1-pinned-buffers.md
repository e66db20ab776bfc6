# ports-1: an anonymous client could make a validator hold 128 MiB for each call

**How it showed.** A client opened a Submit stream and took no answer, so the validator stopped reading it. It then sent small DATA frames, with an ignored frame
after each. Eight such calls took the process from 30 to 1,061 MiB. Strangers may have 128.

**Cause.** The `h2` library queues each unread frame as a slice of its read buffer, and a slice keeps the whole 16 KiB buffer alive. The window limits only the payload.

**Fix.** No body stays in `h2`. Each call has an inbox, which copies frames into full pieces as they arrive, and gives the window back only as the call reads.
`hyper` gives the window back as soon as a frame is taken, so the API now drives `h2` itself (`crates/api/src/http2`). The inbox counts against its client's memory (limits-28).

**Test.** `small_frames_that_wait_to_be_read_keep_no_large_buffers_alive`. Without the fix, 2 MiB that wait held 64 MiB.
The first proof now grows the process by 2 MiB a call, like its control. We had to raise the stranger's rate for that run: at the public rate, ports-4 slows the
attack so much that the connection ends first, for not answering a ping.

**Cost.** One more copy of each request, which with ports-4 [costs the API's threads 9% to 22%](../cost-of-the-fixes.md), and about 250 lines that `hyper` used to provide.

**Rejected.** Copying on top of `hyper`, with a reset above a limit, takes backpressure from honest streams. A client that sends faster than we parse would be reset.
