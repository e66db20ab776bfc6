# flotsam-2: an epoch without an election has no landmark

**Found by** a test of [the fix of ebb-4](../commits-that-the-signers-keep.md) from outside, on real processes.

**How it shows.** The clocks are three days fast, and an amendment hands over without an election. An order is rejected in blocks that are then lost. The clocks are set right, and one signer is left. The order is paid.

**Cause.** That epoch's first commit had the draw and the day of its root, so it was not kept. And the one signer's claim was measured from the clocks, although a kept block was dated 30 s before it.

**Fix (S14, S15).** The claim is measured from the highest certified block too. Each epoch's first commit is kept. And a member shows its latest commit whenever its *claim* is far ahead, even if that commit is not.

**Test.** `s14_a_lone_claim_counts_from_the_kept_block_if_the_clocks_are_behind_that`.

**Cost.** One more file at the signer for each epoch.
