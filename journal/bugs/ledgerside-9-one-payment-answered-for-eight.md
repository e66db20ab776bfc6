# ledgerside-9: one payment made eight references say "applied"

**Found by** a test of the ledger's rules from outside.

**How it showed.** One key of a policy paid `RENT-1`, and claimed `RENT-2` to `RENT-8` in the same order. Each of those was then called applied, and not paid.

**Cause.** The comparison took in the action and the memo, but not the reference.

**Fix.** A transfer repeats an order, or pays a key, only if it bears that key as its reference (O1, O2). Any other claim is a conflict. [The design](../one-place-says-final.md) has the options.

**Test.** "a claim by a payment with another reference" in the table of `sdk/once.json`, and `a_claim_by_another_reference_or_by_an_outsiders_payment_is_a_conflict`.

**Cost.** None.
