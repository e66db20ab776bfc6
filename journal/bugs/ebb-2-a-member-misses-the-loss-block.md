# ebb-2: a member misses the loss block, and then waits for all

**Found by** a test of the accepted loss from outside, on real processes. The loss block has caused it: a2ceeff6 holds.

**How it shows.** All four accept a loss. One answers the roll call, and crashes before its first pledge. The others go on. It starts again while another is down, and says `recovering: it waits for v0`. Nothing is paid until that one returns.

**Cause.** Without a pledge it cannot tell its own loss block from one that a backup has brought (wreck-4). Its acceptance then ends only when a quorum of the *others* has denied the loss.

**Fix (S16).** Its signer knows that it has never voted in the new epoch, so it has forgotten nothing there. Once f+1 others deny the loss, it answers as they do, and waits for nobody who is silent. [The design](../what-the-signers-remember.md) has the options.

**Left.** A member that has lost `signer.time` too still needs a quorum of the others, as any with a lost mark does (S8).

**Tests.** `s14_a_member_that_missed_the_loss_block_waits_for_no_member_that_is_down`, and the simulator's `s16_a_member_that_misses_the_loss_block_waits_for_no_member_that_is_down`.

**Cost.** Such a member declares its loss (G15), so one more handover follows.
