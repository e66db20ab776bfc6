# limits-31: validators that differed in `snapshots.interval_mb` had no snapshot in common

**How it showed.** By reading. A join needs f+1 members that offer the same snapshot. Without f+1 equal settings, a wiped validator had to replay all history.

**Cause.** The heights of snapshots followed only from the setting and from the last snapshot. So validators that had once differed also stayed out of step.

**Fix.** Every validator takes a snapshot at every 4,096th block, and counts afresh from there.

**Test.** `validators_whose_intervals_differ_have_snapshots_in_common`.

**Cost.** At most one more snapshot in 4,096 blocks: half a minute at the shortest default block interval, and 68 minutes in an idle network. A join among unequal settings waits for that long.

**Rejected.** Moving the interval into genesis. It bounds how long a restart replays, which depends on each member's machine.

**Review,** by reading only. The schedule is the same after a start from either kind of snapshot. A validator that is still reading its last shared snapshot at such a block takes none there, so a join can have to wait for the next.
To abandon the earlier one would leave a slow machine without any.
