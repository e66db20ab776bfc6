# epochs-61: a handover that a client learned between refreshes was never compared

**How it showed.** In review of [epochs-60](epochs-60-a-shorter-forged-chain.md). An epoch ends while a client runs. A liar with a quorum of its keys answers with a receipt of a forged next epoch, and the client fetches that handover (K2).
The honest members were up and had the true one, but the client did not stop, in any of the three SDKs. Every answer that names an epoch leads there: a receipt, a share, a page of the log or of a statement.

**Cause.** Only a refresh compared, and only the handovers that were new in it. The next refresh took the forged one as known, and asked the forged committee.

**Fix.** Whenever a client replaces its committee, however it has learned of the next, it asks the outgoing members and the seeds once more, and compares from their epoch on.

**Tests.** `k6_a_handover_that_an_answer_has_taught_is_compared_too`, and `a_handover_that_is_learned_between_refreshes_is_compared_too` in Python and Java, failed before. The planted bug is `outgoing-members-are-not-asked`. Python's `roster_of` sets a renamed field.

**Cost.** One more status from each outgoing member and seed, for each client and change of committee. Nobody waits for it, so the client can believe forged answers until an honest one has arrived.

**What remains** is [epochs-9](epochs-9-retired-keys.md). A client that reaches no honest validator at that moment, or ends before one answers, keeps the forged chain and does not compare it later:
`a_client_that_took_a_forged_chain_stops_when_it_hears_the_true_one_later`. Comparing old epochs would let any quorum of long retired keys stop every client.

**The other paths,** by reading. Only `adopt` takes or saves a chain, and it demands the trusted hash. A saved file without that hash is loaded, but nothing is believed.
A saved receipt's handovers are neither adopted nor saved, and count only if they follow the known ones and lead to the trusted hash.

**Review.** The fix let retired keys stop an idle client ([epochs-63](epochs-63-an-idle-client-asked-retired-members.md)), and did not always act ([epochs-64](epochs-64-no-comparison-outside-the-runtime.md), [epochs-65](epochs-65-the-comparison-waited-for-the-next-call.md)).
The changed tests are as strict as before. Java's `assertStops` is the old loop, with its 100 calls and its assertion, and Python's `roster_of` seats the same line in the same epoch.
