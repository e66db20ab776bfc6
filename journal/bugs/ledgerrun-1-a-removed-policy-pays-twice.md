# ledgerrun-1: one payment was made twice if its wallet's policy went in between

**Found by** a test from outside that checked its record against every promise.

**How it showed.** Keys B and C signed a payment, and A signed the same within the daily limit. The first was applied. A and B removed the policy, which made A the signing key. A's order was still live, and was applied too.

**Cause.** The claims of E31 were looked up only for a wallet that had a policy at that moment.

**Fix.** From version 6, a removal makes a claim of its own, and the wallet counts as guarded while that holds. No fingerprint may be claimed twice at once, so the claim names the number of the change, and each further change in that time makes the next.

**Rejected.** To look the claims up for every wallet with settings would reject a fee that such a wallet rightly sends under a payment's reference. A flag in the wallet's settings would change every checkpoint's format.

**Earlier versions** keep their rule, since their blocks are sealed, and validators of b1e7e849 must get the same results. At first `wallet policy --remove` waited 90 s there, which helped neither an SDK's caller nor a reset.
Now this build takes no payment, no setting and no reset in them ([G18](../old-versions-only-upgrade.md)), and that wait is gone. A validator of b1e7e849, or a liar, can still order both payments until the version is raised.

**Tests.** `e31_outlasts_the_removal_of_the_policy`, and `g18_no_policy_ends_and_no_hold_is_placed`. The checker's replay has the rule as well.

**Cost.** A rule of version 6, and one more hash and look-up for each debit of a wallet that has settings and no policy.
