# limits-9: a restart of all took over 10 s unless the executor was three times as fast as the load

**Cause.** Snapshots were spaced by the log alone, because peers must agree on them (E13). A slow machine then had up to 15 s of work to repeat.

**Fix.** The node tells the executor how long each block took. After 3 s of that, the validator takes a *local* snapshot. It is offered to nobody, and holds how near the next
shared one is, so a start from it still takes those at the agreed heights. None begins just before a shared one, because the ledger can be pinned for only one at a time.

**Test:** `p6_a_slow_executor_takes_local_snapshots_that_do_not_move_the_shared_ones`.

**Cost:** an executor that is busy for over a third of the time writes up to three times as many snapshots, and the folder may hold four.

We did not repeat the run with 100 processes that took 13.8 s. The time that a snapshot takes to write and to load comes on top of the 3 s.
