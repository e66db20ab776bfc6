# abacus-7: a restore of the machine forgets a gap that the bank has not answered

**Found by** a reading of what the fix of [abacus-5](abacus-5-a-whole-restore-posted-an-acknowledged-credit.md) leaves.

**How it shows.** A wallet moves during `--unwatch`, and readers pass that. The whole machine is restored to before, and starts with the wallet's key. The feed files the movement behind those readers, at status 200.
By the code, a feed that has got the right to read the log meanwhile also files a gap that was acknowledged, since it does not look ahead.

**Cause.** Only an acknowledgement leaves a note on the ledger.

**What a fix needs.** None has been built. A note at the start of `--unwatch` is not enough, since a backup from after it does not know how long the gap went on. To take it as open until the present would let an acknowledgement swallow filed credits, as in [abacus-3](abacus-3-an-acknowledged-stretch-swallowed-credits.md). So the wallet's return needs a note too, and the feed must keep it out until then, in every copy.

**Test.** `a_machine_that_is_restored_to_before_an_unanswered_omission_stops` is marked as expected to fail.
