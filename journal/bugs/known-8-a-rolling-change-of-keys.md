# known-8: a rolling change of keys paid twice

**Found** by a review of group keys, and later shown from outside.

**How it showed.** Two copies, one with a third key file, got one key for two wallets at once, and both paid.

**Cause.** The group key was made from whichever key sorted first.

**Fix.** [The wallets name their group key](../naming-the-group-key.md) on the ledger.

**Test.** `a_key_is_paid_once_while_wallets_are_added_and_removed`, `wallets_of_two_groups_pay_together_only_with_a_given_key`.

**Cost.** One marker for each wallet, and one look-up of each before a start's first payment. Joining two groups, or replacing all keys, takes `--group-key`.
