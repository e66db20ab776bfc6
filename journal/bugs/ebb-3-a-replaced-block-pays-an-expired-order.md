# ebb-3: a replaced block pays an expired order

**Found by** a test of the accepted loss from outside, on real processes. The author had seen it by reading.

**How it shows.** All crash when only one member has a quorum's votes for a block. The other three start, replace that block, and `submit` calls its orders expired. They then go back to backups from before that, and accept the loss. The network goes on from the first member, and pays those orders. No clock is wrong.

**Cause.** The loss block extends the highest certified block, and so commits it.

**Not fixed.** The kept folders are the same in two histories. In one the block became final and has receipts, and in the other it was replaced. Dropping it would undo held payments in the first. Only the signers know which it was, and operators give their marks up. A signer could keep its last lock beside `signer.time`, and claim it in the roll call. We have not tried that.

**Test.** `s14_a_kept_block_that_the_lost_ones_had_replaced_pays_nothing`, marked as expected to fail.
