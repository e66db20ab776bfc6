# remit-1: a batch of remittances swamped an outside signer

**Found** by a test of the corridor from outside.

**How it showed.** With a signer of 50 ms, 11 of 1,000 remittances were paid in 110 s. A plain payment beside them got no answer in 50 s.

**Cause.** An order gave up its place at the signer before its calls to the firms were signed, so all were dated at once. Each call's signature waited within the firm's 10 s, and stayed queued after them. Refunds and the answering side had no limit either.

**Fix.** See [the queue](../a-queue-before-each-signer.md). An order keeps its place until its calls are signed, and the firm's time begins then. A refund takes a place again after its turn. Each calling firm has one job in the queue.

**Tests.** `a_batch_of_remittances_is_paid_at_the_pace_of_the_payers_signer`, `another_firms_calls_do_not_pile_up_before_a_providers_signer`. On real processes 710 were paid, where the signer had time for 733, and the plain payment took 0.3 s. The machine was shared.

**Cost.** A provider with a slow signer gives 503 after 5 s, so the payer repeats a large batch several times, and the provider's bank is asked each time.
