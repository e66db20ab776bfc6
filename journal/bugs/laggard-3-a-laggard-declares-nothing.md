# laggard-3: a member that never caught up declared nothing

A test of [long lags](../a-lag-without-a-wall.md) from outside found it. **It is mended in part.**

**How it showed.** A member that the quorum needed executed more slowly than a light load. Its own change of keys then waited for as long as the load lasted, even if the old keys were a thief's.

**Cause.** A validator made its declarations (H7) only once it had caught up.

**Fix.** A member that is behind, but hears commits and has executed into the present epoch, now declares its own change of keys. That used to stop payments until it had joined, and [no longer does](laggard-1-a-handover-waits-for-a-laggards-executor.md).
It cannot say that it is whole, so it counts as refilling until it has caught up (G13).

**Test.** `h7_a_needed_member_that_never_catches_up_changes_its_own_keys`, on real nodes.

**What stays.** It learns of the change only by executing it, so the change waits for as long as its present lag takes. An amendment that needs its declaration still waits until it has caught up, as G9 demands.
`c13_so_does_the_laggards_own` stays marked. The simulator's hosts still declare by the old rule. By our count its laggard would reach the change only after about 50 s, and the limit is 40.
A join as soon as a change is pending would end that, but its restart stops payments. We did not build it.
