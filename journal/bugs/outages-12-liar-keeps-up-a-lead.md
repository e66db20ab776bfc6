# outages-12: one liar could keep the ledger's time ahead for good

**How it showed.** In the review of [outages-1](outages-1-blocks-dated-in-the-future.md). With each block dated a little ahead, a lead of one hour was still one hour after four hours.

**Cause.** That fix gave a validator full speed while it trails the newest block (T1). But an honest leader dates its block up to half the skew ahead to take in any author's batch.
So one lying author can keep every validator behind the newest block, and then the clocks never reach the ledger.

**Fix.** A validator that trails runs at three quarters. T3 lifts nobody past the latest honest validator, so a lead now shrinks by at least a quarter of the time that passes, whatever liars do.

**Test.** `t1_blocks_that_are_dated_a_little_ahead_cannot_keep_up_a_lead`, which gives the `Timekeeper` such dates. No run had a lying author.

**Cost.** A validator that trails by 1 s needs 4 s to reach its peers, not 2 s. One whose clock alone is set back trails the blocks by the skew, and counts as one with a wrong clock.

**Rejected.** Full speed while f+1 pings are ahead: pings are seconds old, so honest validators would overtake each other in turn.

**Review of the changed test.** `t1_it_is_faster_until_it_has_reached_the_newest_block` still demands exact times, and at one more point. It is as strict, for the new speed.
