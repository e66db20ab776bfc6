# Moving old segments to an object store

**The problem.** The log grows by 6.5 TB a day at the target, and every acked transfer must stay
readable. Segments are immutable and every record has a checksum, so moving them is easy. The
questions were what a slow or absent store may cost, and how to read it.

## The trial

Four validator processes on one busy 32-core machine (load average 76 to 140), 20,000 transfers a
second for 30 s, segments of 8 MiB of which two stay local, and one `s3s-fs` server, killed for 10 s
in the middle. The steps are `tidewater-lab prepare`, an edit of `[archive]` in each `node.toml`,
then `start`, `load`, `check` and `merge`, and `tidewater audit --validator 2`.

In both runs below all 600,431 transfers were acked, the longest gap between receipts was 0.1 s or
less, and every promise held. While the server was down 16 or 17 segments lay in a data folder;
afterwards, two again.

| reading | four whole logs through the API | one audit |
|---|---|---|
| one request for each record (`dc175ed`) | 132 s | 91 s |
| **a megabyte at a time, the last few kept** (`6447332`) | 24 s | 35 s |

One run each, and the machine was less busy in the second, so the ratios are rough. Those who read
old history mostly read it in order. A lone look-up now fetches a megabyte for each record that it
needs, which we accept. Requests are still made one at a time, so a single reader of the archive is
far slower than the network at its target rate.

## What we got wrong

Giving the archive a thread of its own kept a hung server away from commits, and we took that to be
all. But a stopping node waits for its threads, so it waited two minutes for the upload to time out.
The test for the hung server passed; only its duration gave the bug away.

## The server for the tests

`s3s-fs` is a separate process from crates.io that checks every request's signature and keeps its
objects in plain files across a restart, which lets a test kill it, pause it and damage an object.
We have not run against Amazon's own service, or over HTTPS.
