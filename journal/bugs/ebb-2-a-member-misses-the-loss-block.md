# ebb-2: a member misses the loss block, and then waits for all

**Found by** a test of the accepted loss from outside, on real processes. The loss block has caused it: a2ceeff6 holds.

**How it shows.** All four accept a loss. One answers the roll call, and crashes before its first pledge. The others go on. It starts again while another is down, and says `recovering: it waits for v0`. Nothing is paid until that one returns.

**Cause.** Without a pledge it cannot tell its own loss block from one that a backup has brought (wreck-4). Its acceptance then ends only when a quorum of the *others* has denied the loss.

**Not fixed.** It could count itself among the deniers. But it would then have to drop the roll call too, and with one liar among the rest that loses a final block. A better way may be for the loss block to name the acceptances that it answers, which changes its format.

**Test.** `s14_a_member_that_missed_the_loss_block_waits_for_no_member_that_is_down`, marked as expected to fail.
