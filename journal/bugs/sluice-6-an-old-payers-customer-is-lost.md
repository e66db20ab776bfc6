# sluice-6: an old payer's payment with a fee names no customer, and its repeat got 422

**Found** by a test of the connector's fixes from outside. No release has had it.

**How it showed.** a2ceeff6 paid a customer, and a fee to the same bank. The upgraded payee's feed named no customer, also for a hold that was settled later. The payer's exact repeat after its own upgrade got 422 for good.

**Cause.** Since the fix of courier-1, the memo says which leg is the customer's, by a word `leg:NUMBER` that only this release writes.

**Fix, for the repeat.** If the first order differs in its memo, it is also compared with the memo without that word. It then gets its receipt, or a conflict. A first draft did that for every doubt, and would have called a payment of this release a conflict once its BIC had another wallet.

**Still open.** The credit. An old memo does not say which leg is the customer's, and the old connector let any leg name one. To guess the first or the largest could give a customer the bank's money, as courier-1 did. So the movement has no `customer`, and its memo still has the number.

**Test.** `a_repeat_of_an_earlier_releases_payment_to_a_customer_gets_its_receipt`. `an_earlier_releases_payment_with_a_fee_reaches_its_customer` is marked.

**Cost.** Such a repeat searches twice.
