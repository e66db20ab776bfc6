# ports-18: a flood of connections passed `max_connections` sixfold, and each new one cost more CPU than the last

**How it showed.** While we measured [campaign-5](campaign-5-lookups-after-an-outage.md), a validator that allows 2,048 client connections had 12,389 open files. That breaks the bound on memory,
and takes the files that the store needs. Over half of the API thread's time went into opening connections.

**Cause.** An evicted connection was only told to close. The loop that accepts did not wait for that, and on a busy thread it ran far more often than the evicted tasks did.
Each new connection also walked through all open ones to find a victim, and through all strangers' accounts, which the unclosed connections kept alive.

**Fix.** The loop accepts nothing while over `max_connections` are really open. The table keeps its owners in order, so an eviction
takes logarithmic time. Accounts are swept only when their number has doubled. The first form of this fix caused [ports-19](ports-19-new-connections-kept-out.md).

**Test.** `a_flood_of_connections_is_accepted_no_faster_than_evicted_ones_are_closed`. In the same run again, no validator had over 2,200 files.

**Cost.** A validator whose API is overloaded accepts connections more slowly, and the rest wait in the kernel's queue.
