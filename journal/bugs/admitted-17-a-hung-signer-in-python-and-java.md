# admitted-17: in Python and Java, calls waited in turn behind a hung signer

**Found** by looking for the Rust client's fault in the other SDKs.

**How it showed.** Eight threads that shared a resident signer which hung each waited out its 30 s, one after another.

**Cause.** The wait for the signer's lock had no limit, and the 30 s began after it.

**Fix.** A signature has 30 s with its wait. A call gives up its place after 15 s. If it could wait to the end, it would get its turn with no time left, and kill a sound command.

**Tests.** `test_calls_behind_a_hung_signer_do_not_each_wait_it_out`, `callsBehindAHungSignerDoNotEachWaitItOut`.

**Cost.** If more threads share a signer than it serves in 15 s, the rest get an error. Their orders would have had little life left.
