# ebb-4: a rejected order outlives the loss block

**Found by** a test of the accepted loss from outside, on real processes. The manual named both limits, but no test showed them.

**How it shows.** An order is rejected for insufficient funds, in a block that is then lost. Sent again after the loss, it is paid. Either a lost amendment had raised `max_deadline_ahead_ms`, or the lost blocks were dated 40 s ahead and three of four signers were restored.

**Cause.** The loss block is dated by the kept limit, and by the time that f+1 members claim.

**Fix (S14).** The block always allows for the longest deadline that any amendment may set, ten minutes. And one member's claim is enough, if it is at most a day beyond that of f+1. [The design](../what-the-signers-remember.md) has the options.

Beyond a day, one signer's word cannot be told from a lie. So it now shows [a commit with that date](../commits-that-the-signers-keep.md), which anybody can verify (`s14_one_signers_landmark_dates_the_loss_block_however_far_ahead`).
That does not cover a lost *epoch*, whose committee the others do not know. If the clocks were over a day ahead only there, it still takes f+1 signers. They could keep the handovers too, which is not built.

**Left, and no fix is possible:** no signer remembers. Let the loss block be dated T, by any rule, and take an order whose deadline is a minute after T.

1. The lost blocks were dated T, and rejected that order. Somebody sends it again.
2. The lost blocks had true dates. A bank signs that order after the loss.

The files that are left, the clocks and the order's bytes are the same. It must not run in the first history, and must run in the second. An order that named the number of losses would tell them apart, but no program of an earlier release could then pay after one.
The marked test is `s14_an_order_that_was_dated_ahead_expires_although_every_signer_has_lost_its_time`.

**Tests.** `s14_an_order_under_a_lost_limit_on_deadlines_expires`, `s14_an_order_that_was_dated_ahead_expires_although_the_signers_have_lost_its_time` and `s14_one_signer_that_has_kept_its_time_is_enough`.

**Cost.** After a loss the rate caps are halved for twenty minutes, and not two. A member that lies during the recovery can make that two days.
