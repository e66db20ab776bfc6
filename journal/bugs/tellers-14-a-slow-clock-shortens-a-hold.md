# tellers-14: a slow clock and an outage shortened a hold

**Found by** a test of the paying programs from outside.

**How it showed.** With a clock that was an hour slow and an outage of 12 s, a hold of 90 minutes lived 30. Its repeat had "other contents".

**Cause.** `Client::now` gives the machine's time if nobody answers. The outbox corrects a deadline later, but no expiry.

**Fix.** The command and the connector count a hold's life only once f+1 validators have signed a time.

**Test.** `a_holds_life_counts_from_when_the_validators_have_shown_the_time`.

**Cost.** One more read for a client's first hold.
