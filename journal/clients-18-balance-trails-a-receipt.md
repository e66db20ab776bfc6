# clients-18: a confirmed balance could trail another process's receipt

**How it showed.** By reading: the documents admitted it. A payee who was shown a receipt could confirm a balance without that payment.

**Cause.** The height came from a quorum's statuses, and an honest validator's status may lag. With fewer than a quorum of answers, one liar could also choose it, within 20 s.

**Fix.** All three SDKs take the heights from a quorum's latest balances, which a validator now gives only once it knows that it is current. Fewer answers are an error.

**Tests.** `a_balance_does_not_trail_another_clients_receipt`, and its namesakes in Java and Python. The scripted validator of the older tests now answers a question without a height too.

**Cost.** One more round trip among the validators for each confirmed balance or settings, also for each poll of a wallet's follower. They fail while fewer than a quorum answer, where f+1 were enough.
A client with `only_listed` and fewer members than a quorum keeps the old, weaker promise.
