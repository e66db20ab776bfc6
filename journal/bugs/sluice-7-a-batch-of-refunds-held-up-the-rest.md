# sluice-7: a single payment waited for a whole batch of refunds

**Found** by a test of the connector's fixes from outside. a2ceeff6 is worse.

**How it showed.** Beside 250 refunds through a signer of 0.2 s, a single payment took 48 s. Beside plain payments it took 0.6 s.

**Cause.** A refund gives up its place at the signer while it waits for its number. So the whole batch started, and all of it lined up for places again.

**Fix.** Of one call's refunds from a wallet, only one waits for a place at a time, as with its plain payments.

**Test.** `a_single_payment_does_not_wait_for_a_batch_of_refunds`.

**Cost.** One more lock for each refund.
