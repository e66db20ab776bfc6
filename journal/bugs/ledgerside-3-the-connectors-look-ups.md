# ledgerside-3: the connector's look-ups had rules of their own (also admitted-3, ledgerside-9 and remit-10)

**Found** by tests of a policy with one dishonest key, and of fees under a payment's reference.

**How it showed.** A look-up said `applied` for a key that only a fee bore, that another payment had claimed, or that had placed a hold. A late settlement was told `rejected` without its key being used up. By reading, a cancellation that came too late was kept as a conflict, so that the payment could not be repeated after a loss.

**Cause.** A shortcut called a key paid if its book entry was, and the feed had a debit under it. The connector also made a final answer from a receipt that no book had.

**Fix.** Both are deleted. Every answer is the outbox's, and the connector only words it. A hold's key is `held` to a look-up, and gives a cancellation 409, since a program may take any other 200 for a "no". The releases of expired holds leave their keys free.

**A wrong guess.** That alone left the first two ways open. A connector with one wallet made that its group wallet, and any payment in a group wallet's book counts as the bank's. Now that holds only if a group wallet is named.

**Still open.** With `--group-key`, one key of that wallet's policy can do the same. Its order looks just like that of another copy with another wallet. To count only this copy's wallets would call a removed wallet's payments conflicts. `one_key_of_a_group_wallets_policy_makes_no_reference_look_paid` is marked for it.

**Test.** `one_key_of_a_policy_makes_no_reference_look_paid`, `a_fee_that_the_feed_has_filed_turns_no_cancellation_into_a_payment`, `a_hold_is_not_called_a_payment`, `a_payment_whose_cancellation_came_too_late_is_paid_again_after_a_loss`, and the scenarios of sdk/once.json.

**Cost.** A look-up of a paid key confirms the book's head, and reads its record. See [the timings](../connector-look-ups.md).
