# listed-14: one crash and one fast clock stop four validators' payments

**Found by** a reading of the project's records. It came with [V5](../own-clock.md).

**Cause.** A validator votes for no payment that is dated over 4 s before its own clock. With f down, every quorum needs it. It sees just what it would if its clock were right and the others' were slow, and then it must refuse.

**Open.** We know no fix that does not pay orders after their deadlines. Setting the clock right ends it.

**Test.** `t2_a_bare_quorum_with_a_fast_clock_pays_nothing_until_that_is_set_right`, whose last check is marked.
