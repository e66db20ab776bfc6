# rescue-2: a restore to an earlier epoch brought a lost handover back

**Found by** an attempt from outside to break the fixes of recoveries.

**How it showed.** In version 5, three members went on without the holder of handover 2. One was restored to epoch 0, took both handovers from it, and passed them on. The two others stopped as forked, and wiping them undid acked payments.

**Cause.** [recovery-4](recovery-4-a-lost-handover-comes-back.md) held only once the validator was in the epoch of the loss.

**Fix.** A validator that recalls such a loss takes no handover beyond that epoch's until it has entered it.

**Test.** `h11_a_member_that_is_restored_to_an_earlier_epoch_takes_no_lost_handover`.

**Cost.** One more greeting.
