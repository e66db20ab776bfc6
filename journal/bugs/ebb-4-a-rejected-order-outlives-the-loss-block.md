# ebb-4: a rejected order outlives the loss block

**Found by** a test of the accepted loss from outside, on real processes. The manual named both limits, but no test showed them.

**How it shows.** An order is rejected for insufficient funds, in a block that is then lost. Sent again after the loss, it is paid. Either a lost amendment had raised `max_deadline_ahead_ms`, or the lost blocks were dated 40 s ahead and three of four signers were restored.

**Cause.** The loss block is dated by the kept limit, and by the time that f+1 members claim.

**Fix (S14).** The block always allows for the longest deadline that any amendment may set, ten minutes. And one member's claim is enough, if it is at most a day beyond that of f+1. [The design](../what-the-signers-remember.md) has the options.

**Left, and no fix is possible.** If the lost blocks were dated ahead and *no* signer remembers it, nothing that remains differs from a history with true clocks, and any finite jump can be too short. Beyond a day, we still need f+1 signers. That bound is a choice: one signer's word cannot be told from a lie.
The marked test is `s14_an_order_that_was_dated_ahead_expires_although_every_signer_has_lost_its_time`.

**Tests.** `s14_an_order_under_a_lost_limit_on_deadlines_expires`, `s14_an_order_that_was_dated_ahead_expires_although_the_signers_have_lost_its_time` and `s14_one_signer_that_has_kept_its_time_is_enough`.

**Cost.** After a loss the rate caps are halved for twenty minutes, and not two. A member that lies during the recovery can make that two days.
