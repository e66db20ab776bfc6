# known-26, in part: a look-up in the console silenced `/ready`

**Found** by [a review](../review-of-the-index-and-the-pace.md), by reading.

**How it showed.** While the ledger's lock was held, a look-up of a block left `/ready` without an answer for the 30 s watched.

**Cause.** The look-up read the ledger's head on the admin port's one thread.

**Fix.** It reads it on a thread for reads, like the rest of the look-up.

**Test.** `no_page_that_waits_for_the_ledger_silences_ready` holds the lock.

**Cost.** None. Nothing shows that this caused the untraced gaps that have the same id.
