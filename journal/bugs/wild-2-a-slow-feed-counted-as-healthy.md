# wild-2: the connector's feed fell behind, and its status said 200

**Found** by setting the connector up as its page said, against validators with the usual limits for strangers.

**How it showed.** After 50 s at 7,000 transfers a second, the feed stood at 206,298 of 350,000, and a credit came 34 s late. Nothing was logged.

**Cause.** The page and the manifests gave it no credential, so it got 200 reads a second, of 16 records each. Its health knew of failures, and not of age.

**Options.** The age of the last filed record is free, but grows on an idle log too, and trusts our own clock. The distance to one validator's log length trusts that validator, and is no time.
Raising the strangers' limit would only move the rate at which it happens.

**Fix.** The page and the manifests give it a credential. A task apart from the feed reads the ledger's signed time, and then the first record that the database lacks. The difference is the lag, whichever copy files and whatever holds it up.
`/v1/status` shows it, and answers 503 once it has been over 10 s for 20 s. `/ready`, the metrics and the alerts use the same figure.
The manifests' readiness probe does not: with one replica it would also stop payments, and the calls that mend a feed.

**Test.** `a_feed_that_is_only_slow_says_that_it_is_behind`.

**Cost.** Every 5 s, a call to f+1 validators, and to a quorum while the log is idle. Without a credential the feed is as slow as before.
