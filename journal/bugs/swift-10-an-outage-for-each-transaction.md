# swift-10: an outage was waited out for each transaction

**Found by.** A test of the gateway from outside.

**How it showed.** The network went down just after the first reading. Each of 64 transactions then waited 45 s in its turn.

**Cause.** One thread plans a group, and the breaker counted failures only afterwards.

**Fix.** One reading that has failed for 45 s stands for the whole run. Returns search their book in the same way. The breaker stays, for a dead signer and for orders that get no receipt.

**Test.** `OutageTest`, which would pass its time limit.

**Cost.** If the network comes back after that, the rest of the message is `PDNG` all the same.
