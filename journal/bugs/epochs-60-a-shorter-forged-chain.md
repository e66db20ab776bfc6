# epochs-60: a forged chain that was shorter than the true one was not compared

**How it showed.** In review of [epochs-39](epochs-39-chains-with-the-same-end.md). The network is in epoch 2. A liar with a quorum of the founders' keys answers a new client first, with a first handover to a committee of its own.
The honest validators answer too, but the client did not stop as K6 promises, in any of the three SDKs. It went on with the forged committee as the newest.

**Cause.** A client first fetched the handovers up to the epoch in a status, and compared only after that. The true second handover does not follow the forged first, so each honest status failed, and nothing was compared.

**Fix.** It compares whether or not that fetch succeeds, up to the last epoch that both have.

**Tests.** `k6_a_forged_chain_that_is_shorter_than_the_true_one_is_compared_too` and its namesakes in Python and Java failed before. The planted bug is `shorter-chains-are-not-compared`.

**Cost.** A validator that names an epoch which it cannot prove may be asked for the handovers that are new in this refresh, as one that misstates its hash is.

**What we rejected.** The hash would also show a difference in epochs that the client knew before the refresh. But if it acted on that, any quorum of long retired keys could stop every client that has kept its handovers, which K5 is there to prevent.

**Review.** A handover that was learned outside a refresh was still not compared: see [epochs-61](epochs-61-a-handover-between-refreshes.md), and [epochs-62](epochs-62-a-stopped-client-verified-receipts.md).
The changed helpers are as strict as before. Without a pause, `Story::serving` sends what it sent. Java's `assertAreCompared` keeps its limit and its assertion, and its older callers get the same epochs.
