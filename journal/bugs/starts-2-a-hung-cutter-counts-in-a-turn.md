# starts-2: a member whose cutter hung was counted in a turn

**Found** by a test from outside of the fix for [storage-85](storage-85-execution-waits-for-a-late-cutter.md).

**How it showed.** One member's sync of a chunk hung. It stayed ready and whole for the 11 minutes watched. A peer got a turn and stopped, and payments stopped once the member's execution had to wait.

**Cause.** That wait was the only sign of a hung cutter. It used to come at the next cut, and that fix put it off further.

**Fix.** A validator is not whole while a cut has been due for 10 s. So no peer counts on it. It stays ready for as long as it executes.

**Test.** `c10_nobody_counts_on_a_member_whose_cut_is_overdue`.

**Cost.** Turns and amendments wait for a member whose cuts take over 10 s.
