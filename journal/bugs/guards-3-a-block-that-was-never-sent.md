# guards-3: the check of quotas missed a block that was never sent

**It was an error of the check.** `sim --validators 10 --wide --coded --seeds 23000007` said on 311b807b that validator 1 had signed more than the window of author 9.

**Cause.** Validator 1 held eight batches of that liar, which is the window. As leader it then built a block with a ninth, for which a quorum had vouched, and fetched it. D6 exempts certified batches.
But the signers were away, so the block was never sent, and the check learned of certified batches only from proposals that were.

**Fix.** The check also sees a block when its leader builds it. It still verifies the block's proofs itself, so it excuses no batch without a quorum.

**Test.** That seed, which failed before and passes with this change alone.
