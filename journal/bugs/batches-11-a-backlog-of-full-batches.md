# batches-11: a leader that drags builds a backlog of full batches

Open. [A review](../review-of-the-hot-path.md) computed it, and `d9_a_leader_that_drags_builds_up_no_backlog_of_full_batches` shows it with small batches.

**Cause.** A leader may order only one bundle of eight batches in each timeout. An author answers with larger batches, but full ones cannot grow. The backlog then rises to the author's window.

With 100 validators the rate cap is far too low for that. Slowing the author would only move the wait into its queue. A fix needs larger bundles in small committees, which changes what a valid block is.
