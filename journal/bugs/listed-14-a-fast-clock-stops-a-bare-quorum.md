# listed-14: one crash and one fast clock stop four validators' payments

**Found by** a reading of the project's records. It came with [V5](../own-clock.md).

**Cause.** A validator votes for no payment that is dated over 4 s before its own clock. With f down, every quorum needs it. It sees just what it would if its clock were right and the others' were slow, and then it must refuse.

**Open.** We know no fix that does not pay orders after their deadlines. Setting the clock right ends it.

**Test.** `t2_a_bare_quorum_with_a_fast_clock_pays_nothing_until_that_is_set_right`, whose last check is marked, and `p6_a_bare_quorum_pays_although_a_system_clock_has_jumped_ahead`.

The simulator had excused such waits. It now fails the seed and names the cause, which the campaign marks. Three of 13,000 fresh seeds did so, with 10.1, 10.9 and 31.3 s. In each, too many system clocks for a quorum were 5 s or more ahead for nearly all of that time.
