# clients-18: a confirmed balance could trail another process's receipt

**How it showed.** By reading: the documents admitted it. A payee who was shown a receipt could confirm a balance without that payment.

**Cause.** The height came from a quorum's statuses, and an honest validator's status may lag. With fewer than a quorum of answers, one liar could also choose it, within 20 s.

**Fix.** All three SDKs take the heights from a quorum's latest balances, which a validator now gives only once it knows that it is current. Fewer answers are an error.

**Tests.** `a_balance_does_not_trail_another_clients_receipt`, and its namesakes in Java and Python. The scripted validator of the older tests now answers a question without a height too.
A review found that as strict: no assertion was dropped, and a new case still reaches the tally of signatures.

**Cost.** One more round trip among the validators for each confirmed balance or settings, also for each poll of a wallet's follower. They fail while fewer than a quorum answer, where f+1 were enough.

**Review.** The first fix took the (f+1)th highest height, so a liar still chose it for a client that is limited to fewer members than a quorum. It is now the (f+1)th lowest.
And a validator that has left gives no latest balance, so after a handover the read could fail for 30 s, until the next refresh. It now refreshes when too few answer.
Tests: `a_balance_does_not_trail_for_a_client_limited_to_a_liar_and_one_other`, `a_balance_is_confirmed_right_after_those_who_were_asked_have_left`. Java and Python have both changes, and the first of these tests.
The liar in Java's `noLieGetsThrough` now lies about the balance's height, as the status no longer matters.
