# known-35: a stranger's statement of coded history was slow

**Found** in runs from outside (`git show 57083689:results/promise-runs.md`): 67 to 125 records took 24 to 44 s.

**Cause,** by [a review](../review-of-the-index-and-the-pace.md). A page of coded history waits for peers. Each millisecond of that cost one of a stranger's 200 reads a second, so the next page waited five times as long.
The price guards the 16 threads that all strangers share, but it was also charged while 15 of them were idle.

**Fix.** Waiting costs a fifth, unless over half of those threads were taken at some time during the read. So a stranger can keep one thread for as long as it likes. CPU time costs as before.
To shut others out, a crowd must take all threads, and then pays as before.

**What lost,** on paper. Five times as many threads at a fifth of the price would add 384 MiB to every memory bound. Reads that can be suspended would mean a second, asynchronous reader of history.

**Cost.** While threads are to spare, one address can cause five times as many requests to the archive. The most that all strangers can cause is the same. In a crowd a statement is as slow as it was: that is the stranger's limit.

**Tests.** `a_stranger_owes_no_longer_for_a_read_than_that_has_waited` was marked. It now takes its stranger from the gate, since it had made one without the shared quota.
`strangers_that_keep_most_threads_together_all_pay_in_full` is new. No test shows that liars can crowd out pieces of earlier deals.
