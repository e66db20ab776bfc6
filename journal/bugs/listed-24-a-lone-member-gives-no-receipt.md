# listed-24: a member that hears too few others gives no old receipt

**Found by** a reading of the project's records. It came with [witnesses](../witnesses.md).

**Cause.** Such a member cannot tell an outage from a loss that the others have accepted without it, so it says "behind" (H11). But an acked transfer should be readable from every honest validator.

**Open.** We know no fix that gives no void receipts. `--alone` reads it, on the operator's word.

**Test.** `p2_a_member_that_reaches_nobody_still_gives_a_true_receipt`, marked.
