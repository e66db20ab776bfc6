# payers-1: a plain transfer still paid twice after a policy's removal

**Found by** an attempt to break the fix of [ledgerrun-1](ledgerrun-1-a-removed-policy-pays-twice.md).

**How it showed.** The wallet's first key was one of its policy's, and signed the second order as a plain transfer. Both were paid, in version 6 too.

**Cause.** Plain transfers have a short way of their own, which still asked only whether there is a policy now.

**Fix.** It asks `is_guarded` too. No other rule on claims reads the policy.

**Test.** `e31_outlasts_it_for_a_plain_transfer_by_the_wallets_first_key_too`.

**Cost.** That of ledgerrun-1.
