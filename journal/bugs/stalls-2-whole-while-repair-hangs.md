# stalls-2: a validator stayed whole while its check of history hung

**Found** by reading, in a search for waits without end.

**Cause.** One thread makes all reviews. A read of the data folder that never ended raised no doubt, and no review followed. `/whole` went on answering 200. Turns were safe, since they wait for a new review.

**Fix.** The thread that reports wholeness watches repair. After five minutes in one step, it logs an error, and history is not whole until another review has ended.

**Test.** `w15_history_is_not_whole_while_repair_hangs`. It calls the new watch, so it could not be run before the fix.

**Cost.** None. The scrub was [left unwatched](seeds-1-whole-while-the-scrub-hangs.md).

**Waits that have an end or a report already.** Requests to the archive and to the signer time out. A voting log that hangs is a hindrance. An executor or a worker that hangs makes the validator `behind`, and a core `stuck`. We wrongly thought so of [the cutter](starts-2-a-hung-cutter-counts-in-a-turn.md) too.
