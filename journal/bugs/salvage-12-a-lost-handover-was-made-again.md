# salvage-12: a lost handover was made again

**Found by** a test of recovery from outside, on real processes.

**How it showed.** The best copy had an epoch's last block. The members signed the same handover again, and so went on in the epoch of the undone blocks. The left-out member returned, and all three exited.

**Cause.** As in salvage-1: that handover ended the acceptance, and with it the list of those who were left out.

**Fix.** The acceptance holds in the next epoch too, with the same members left out by name. Its loss block ends that epoch (S14).

**Test.** `s14_a_lost_handover_that_is_made_again_lets_no_member_back_in_that_was_left_out`.

**Cost.** Such a recovery has two handovers, and the ledger's time may jump twice.
