# clients-82: liars' host names could take all of the Rust SDK's blocking threads

**How it showed.** By reading, as a sibling of [ports-36](ports-36-host-names-that-never-resolve.md). A liar publishes a URL, and three before it, whose name server does not answer.
Every call to that member then began up to four lookups, and each kept one of the runtime's 512 blocking threads after the call had given up. Honest members' names, the outbox's writes and the bank's own blocking work waited behind them, and so did the end of the runtime.
We did not stage it with a resolver that hangs. The test takes the threads directly.

**Fix.** All calls of a process share one lookup of each name, on a thread of its own. So the threads are bounded by the names that members have published.

**Tests.** `a_member_is_reached_by_name_without_the_runtimes_blocking_threads` fails without it, which is the planted bug `sdk-lookups-on-the-runtime`. `calls_share_a_lookup_that_hangs_and_a_failure_is_not_remembered` has `sdk-lookups-not-shared`.

**Cost.** A thread is started for each lookup. The SDK now names `hyper-util`, which it had through `tonic` already.

**The other SDKs.** By reading: Python and Java give each call a thread, from no pool that can fill, so a lookup that hangs holds up only that call. A URL that points at an honest member draws only the calls that a liar's own would.
Python had another fault: [clients-83](clients-83-names-with-thousands-of-addresses.md).

**Review.** By reading: the connector has the settings that `tonic`'s own had, and TLS is still laid over it.
