# known-9: "rejected", and then paid

**Found** by a reading of the project's own limits, and then shown on real processes.

**How it showed.** A payment was rejected, and made again under a new reference. The outbox was restored from a backup, and a replay paid the first too, through `send`, `pay-file` and the connector.

**Cause.** Only the outbox knew of a rejection.

**Fix.** From protocol version 6 [the ledger keeps it](../the-ledger-keeps-the-no.md) (E33). An outbox calls only such a rejection final. Any other is a refusal, after which the same reference is tried again.

**Still open** for rejections that an earlier release has told. While their outbox lasts, they are never tried again. Once it is lost, nothing leads from the wallet to them: they are in no chain, and no signed count covers them. Only a member can search the whole log, and a rule cannot be changed for blocks that are sealed.

**Tests.** `test_a_rejection_outlasts_its_outbox` and `test_a_rejection_that_version_5_cannot_keep…` in `test_references.py`, through all three outboxes; the tests named `e33_…`. The open part is `test_a_rejection_that_an_earlier_release_called_final…`, which is expected to fail.

**Cost.** See the decision.
