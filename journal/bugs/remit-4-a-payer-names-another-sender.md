# remit-4: a payer makes a feed name a third firm as the sender

**Found** by a test of three firms from outside.

**How it showed.** A bank bought 1.70 MXN from a provider, in the order that paid 5,000 USD to another bank. That one's feed named the provider as the sender, and could refund only the provider.

**Cause.** The sender was found by walking back through whichever leg had last paid the payer.

**Fix.** The sender is the payer of the first leg, if earlier legs lead from that to the credit's payer. Otherwise it is the credit's payer. To stop the old walk at the first payer was not enough: a second wallet of the payer's gets round it.
All refunds of a payment now share one series of numbers, named by the first payer, as the gateway's returns are. Each sender has its own cap within the payment's. The series of every other payer in the legs is read too, so that an earlier release's refunds count.

**Test.** `a_wallet_that_has_only_paid_the_payer_is_no_sender_and_its_old_refunds_count`, `each_of_two_senders_gets_back_at_most_its_own_part`, and all orders of four legs among four wallets in `movement.rs`.

**Cost.** Up to 24 searches in the local copy of the book for a refund, and two for a remittance's. Movements that are filed already keep their `sender`.
