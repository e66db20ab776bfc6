# doors-1: an issuer's reset let one payment be made twice

**Found by** an attempt to break the fix of [ledgerrun-1](ledgerrun-1-a-removed-policy-pays-twice.md).

**How it showed.** Two sets of an issuer's keys signed one payment. The first was applied, and the members reset the issuer to one of those keys. The second was applied too.

**Cause.** A reset ends a policy at a handover, and not by an order. The first fix had left it out, as too unlikely.

**Fix.** A reset makes the same claim as a removal. Its term is that of the block's other claims, so it follows the limit on deadlines from before the amendment.

**Test.** `e31_outlasts_the_reset_of_an_issuer_to_one_of_its_policys_keys`.

**Cost.** A rule of version 6.
