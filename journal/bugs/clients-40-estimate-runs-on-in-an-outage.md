# clients-40: after an outage, the SDKs signed deadlines that were hours ahead of the ledger

**How it showed.** In the review of [outages-1](outages-1-blocks-dated-in-the-future.md), in all three SDKs. The ledger is ahead, and the network then stops for four hours.
A client that stays up dates its orders two hours past the ledger's time. They are refused as too far, hold their references in an outbox, and can take effect hours later.

**Cause.** A client adds half of the time that passes to the last signed time (K7), without end. But a network goes on from its newest block.
And if the clocks had reached the ledger meanwhile, no status was ahead, so the client never asked again.

**Fix.** A deadline adds at most 30 s to a signed time. A client also asks again after a status while its own estimate is ahead of its clock.

**Tests.** `k7_an_outage_does_not_carry_a_deadline_away_from_the_ledger`, also in Python and Java, and `k7_a_client_asks_again_when_only_its_own_estimate_is_ahead`.

**Cost.** While the ledger is ahead, a client that has had no signed time for over a minute signs deadlines that may have passed. Those transfers expire.

**Review.** In real outages of 25 and 60 s with the ledger ahead, the Java client's deadlines stayed near the ledger's time, and the balance matched its receipts.
