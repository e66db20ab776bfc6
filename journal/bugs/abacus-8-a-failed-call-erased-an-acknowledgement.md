# abacus-8: a call that failed erased an acknowledgement

**Found by** a reading of the fix for [abacus-5](abacus-5-a-whole-restore-posted-an-acknowledged-credit.md).

**How it showed.** The bank acknowledged a wallet's missing credit. A later call with `from` named that wallet and one that the connector may not read, and got 422. The next time that the feed went back, it filed the credit.

**Cause.** The call shortened the acknowledged stretches first, so that the feed would find them gone when it went back. Every later step could still fail.

**Fix.** That is now the call's last step, in one transaction that takes the feed back again.

**Test.** `a_from_that_fails_leaves_an_acknowledgement_as_it_was`.

**Cost.** Such a call takes the feed and the webhooks back twice. Other calls do not change.
