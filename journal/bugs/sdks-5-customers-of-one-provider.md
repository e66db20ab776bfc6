# sdks-5: two customers of one provider could not share a reference

**Found** by a test of the SDKs and the paying commands from outside.

**How it showed.** Through one folder, Bob's exchange under INV-42 was refused with the id of Alice's.

**Cause.** An order's file under any debited wallet held the reference, even under one that was not its payer.

**Fix.** Other contents conflict only under a wallet that is a payer of both orders. We still file under every debited wallet. With files under the payers alone, the same payment would be made twice by two callers that name different payers.

**Tests.** `test_a_providers_customers_share_a_reference_and_a_folder` in `test_references.py`, through all three outboxes.

**Cost.** None.
