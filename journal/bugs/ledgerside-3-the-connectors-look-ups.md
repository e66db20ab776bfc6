# ledgerside-3: the connector's look-ups had rules of their own (also admitted-3, ledgerside-9 and remit-10)

**Found** by tests of a policy with one dishonest key, and of fees under a payment's reference.

**How it showed.** A look-up said `applied` for a key that only a fee bore, that another payment had claimed, or that had placed a hold. A late settlement was told `rejected` without its key being used up. By reading, a cancellation that came too late was kept as a conflict, so that the payment could not be repeated after a loss.

**Cause.** A shortcut called a key paid if its book entry was, and the feed had a debit under it. The connector also made a final answer from a receipt that no book had.

**Fix.** Both are deleted. Every answer is the outbox's, and the connector only words it. A hold's key is `held` to a look-up, and gives a cancellation 409, since a program may take any other 200 for a "no". The releases of expired holds leave their keys free.

**A wrong guess.** That alone left the first two ways open. A connector with one wallet made that its group wallet, and any payment in a group wallet's book counts as the bank's. Now that holds only if a group wallet is named.

**With `--group-key`.** One key of that wallet's policy could still do the same, since its order looks just like that of another copy with another wallet.

| option | |
|---|---|
| Count only this copy's wallets, and call the rest conflicts | A removed wallet's payment would get a final "no", and be paid again. |
| Count only claims by the key of `--group-key` | That is still one key of the policy. |
| Say "not known" of every wallet that this copy lacks | True, but copies with different wallets would lose answers that they give today. |
| Say that only if the claim lacks the group wallet's full authority | Chosen. A group wallet with one key answers as before. |

The authority is today's, so a key that was dropped for its dishonesty vouches for nothing. A payment that a note has carried over has no such signature, and counts only if one key is enough. The answer is `refused`, which is neither final nor an invitation to repeat for ever. Whoever holds a group wallet's only key can still vouch for any payment: that is what the wallet is for.

**Test.** `one_key_of_a_group_wallets_policy_makes_no_reference_look_paid`, `one_key_of_a_policy_makes_no_reference_look_paid`, `a_fee_that_the_feed_has_filed_turns_no_cancellation_into_a_payment`, `a_hold_is_not_called_a_payment`, `a_payment_whose_cancellation_came_too_late_is_paid_again_after_a_loss`, and the scenarios of sdk/once.json.

**Cost.** A look-up of a paid key reads its record. See [the timings](../connector-look-ups.md). One of a wallet that the copy lacks also reads the group wallet's settings, once for a whole call. If that wallet needs several keys, or its key has been replaced, such a look-up no longer says `applied`.
