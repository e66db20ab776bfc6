# ebb-4: a rejected order outlives the loss block

**Found by** a test of the accepted loss from outside, on real processes. The manual named both limits, but no test showed them.

**How it shows.** An order is rejected for insufficient funds, in a block that is then lost. Sent again after the loss, it is paid. Either a lost amendment had raised `max_deadline_ahead_ms`, or the lost blocks were dated 40 s ahead and three of four signers were restored.

**Cause.** The loss block is dated by the kept limit, and by the time that f+1 members claim.

**Not fixed.** For the first, the block could always jump by the highest limit that an amendment may set. Every recovery would then halve the rate caps for twenty minutes, and not two. Or signers could keep the furthest deadline in place of the time. For the second, the highest claim could count, but then one wrong signer moves the ledger's time at will.

**Tests.** `s14_an_order_under_a_lost_limit_on_deadlines_expires` and `s14_an_order_that_was_dated_ahead_expires_although_the_signers_have_lost_its_time`, marked as expected to fail.
