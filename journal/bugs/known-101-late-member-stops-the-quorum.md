# known-101: after `accept-loss`, one late member stops the running quorum

**Found by** a test of the known limits on real processes.

**How it showed.** Three members had gone on, and the fourth started with a longer log. All three exited with "the data folder forks the network's log". The fourth stayed up, and gave its void receipts.

**Cause.** `accept-loss` kept the epoch, so the abandoned commit certificates and seals still verified.

**Fix.** The three either wait for the fourth (S11), or do not hear it (H11) until a new epoch has made its certificates void (G15). It then stops by H10.
It tells clients nothing of its log [without witnesses](../witnesses.md). [The decision](../accepting-a-loss.md) has the costs.

**Tests.** `losses::h11_` in the node's tests, and `g15_` in the ledger's.
