# ledgerrun-1: one payment was made twice if its wallet's policy went in between

**Found by** a test from outside that checked its record against every promise.

**How it showed.** Keys B and C signed a payment, and A signed the same within the daily limit. The first was applied. A and B removed the policy, which made A the signing key. A's order was still live, and was applied too.

**Cause.** The claims of E31 were looked up only for a wallet that had a policy at that moment.

**Fix.** From version 6, a removal makes a claim of its own, and the wallet counts as guarded while that holds. No fingerprint may be claimed twice at once, so the claim names the number of the change, and each further change in that time makes the next.

**Rejected.** To look the claims up for every wallet with settings would reject a fee that such a wallet rightly sends under a payment's reference. A flag in the wallet's settings would change every checkpoint's format.

**What is left.** Earlier versions keep their rule, since their blocks are sealed, and validators of b1e7e849 must get the same results.
But a client can avoid it there. `wallet policy --remove` first sets a policy of its own key alone, which keeps E31 and ends the other keys' orders. It removes that once a claim's life has passed.
An SDK's caller signs the removal itself, and a reset is the members' amendment, so those stay open. Validators could refuse a removal at admission, but one liar or one older validator would still order it.

**Test.** `e31_outlasts_the_removal_of_the_policy`. The checker's replay has the rule as well. The command has `test_in_version_5_the_command_removes_a_policy_only_once_no_order_can_repeat`.

**Cost.** A rule of version 6, and one more hash and look-up for each debit of a wallet that has settings and no policy.
Before that version the command takes 90 s, and refuses `--remove --out` while the policy has other keys.
