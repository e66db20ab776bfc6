# ports-14: three buffers of a call did not count as its client's memory

**How it showed.** By reading, in the review of limits-28. Each is up to a few MiB for each call.

**Cause.** gRPC's encoder keeps its buffer while a stream is idle. A JSON page counted by its length, but its buffer can be twice as large.
A submission over HTTP kept its transfers for up to a minute after its body had ceased to count.

**Fix.** A gRPC answer counts its largest piece for as long as it lasts. Each piece is copied into a buffer of its own size. A submission drops its transfers before it waits.

**Test.** `an_idle_grpc_stream_counts_the_buffer_of_its_largest_page`, which fails without the fix. The other two have none.

**Cost.** One more copy of each answer, which we have not measured. A client with many streams of large pages reaches its limit sooner.

**Review.** The encoder's buffer grows by doubling, so a stream could keep twice what was counted. That and three siblings are [ports-29](ports-29-attacks-from-all-sides.md). The test now asks for the exact figure.
