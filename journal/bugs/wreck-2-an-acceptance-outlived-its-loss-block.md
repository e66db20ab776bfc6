# wreck-2: an acceptance outlived its loss block

**Found by** a test of the loss block from outside, on real processes. That change had caused it.

**How it showed.** One clock was 20 s fast while `accept-loss --without` ran. After the loss block, that member never voted again, and the bare quorum stood still.

**Cause.** A handover ended an acceptance only if it was dated after it. We had reckoned that an error costs one more loss block. But one member cannot bring that about, and the two others were no quorum to deny the loss.

**Fix.** No date decides. An acceptance ends when a loss block ends an epoch in which the mark shows a pledge since. Every member of a bare quorum has one. The data folder notes that end.

**Test.** `s14_the_loss_block_ends_an_acceptance_whose_clock_was_ahead`.

**Cost.** A start with a record of a loss asks the signer one more question.
