# known-9: "rejected", and then paid

**Found** by a reading of the project's own limits, and then shown on real processes.

**How it showed.** A payment was rejected, and made again under a new reference. The outbox was restored from a backup, and a replay paid the first too, through `send`, `pay-file` and the connector.

**Cause.** Only the outbox knew of a rejection.

**Fix.** From protocol version 6 [the ledger keeps it](../the-ledger-keeps-the-no.md) (E33). An outbox calls only such a rejection final. Any other is a refusal, after which the same reference is tried again.

**Rejections that an earlier release has told** are only in their outbox. Once the network has version 6, the command, `pay-file` and the connector give each a *veto*: an order under its reference that is sure to be rejected, and is kept.
The Python and Java outboxes heed vetoes, but make none, since their callers' signers expect only the order that was given. The command does it for their folders.

**Still open** if the outbox is lost before that. Nothing then leads from the wallet to those rejections: they are in no chain, and no signed count covers them. Only a member can search the whole log, and it cannot tell one that was called final from one that its caller is right to repeat.
That holds for any search: before version 6, this release signs the same bytes, and tells their rejection as a refusal that must be repeated. An earlier outbox that was killed before its answer has left the same entry too.
Nor is a veto made by `send --out`, with a horizon, or by an issuer that has no account in another currency (again-5).

**Tests.** `test_a_rejection_outlasts_its_outbox` and `test_a_rejection_that_version_5_cannot_keep…` in `test_references.py`, through all three outboxes; the tests named `e33_…`. Vetoes have `test_in_version_6_an_outbox_has_the_ledger_keep_its_early_rejections`. The open part is `test_a_rejection_that_an_earlier_release_called_final…`, which is expected to fail.

**Cost.** See the decision. The command searches a folder once for each wallet, after its payment. Without the outbox, a vetoed reference gives `insufficient_funds`, whatever the first reason was.

**Closed by [books](../the-outbox-on-books.md).** Vetoes are gone. Every outbox, in all three SDKs, now carries each old rejection over with a note before its wallet pays, also from a draft, with a horizon, or for an issuer.
What is left is a folder that is lost before that. No file and no block then holds the fact, so it is an assumption in [the promises](../../docs/spec/promises.md#p3-at-most-once).
`earlier_outboxes` in the command's tests repeats what the four real releases answered, with the folder and then without it.
