# epochs-39: a client did not notice a forged past, although it heard the true chain

**How it showed.** In review of [epochs-36](epochs-36-forged-past.md), with the same forgery: another first handover in front of the true second. A client without a trusted hash took that chain from one liar.
Honest validators answered too, but it did not stop as K6 promises, in any of the three SDKs. So it kept a chain by which retired keys can sign saved receipts for as late a time as they chose.

**Cause.** K6 compared only the last handover of each validator. A handover does not name the one before it.

**Fix.** A status has the hash of the handover that began its epoch, which covers all before it. A client compares that. If it differs or is missing, the client fetches that validator's new handovers.

**Tests.** `k6_chains_that_end_with_the_same_handover_are_compared_too` and its namesakes in Python and Java failed before. The planted bug is `chains-are-not-compared`.
`clients_receipts_and_audits_outlive_every_founder` checks the hash that real validators give.

**Cost.** A status has one more field, `handover`. Whoever holds a chain hashes each handover once, a validator at its start too. A refresh no longer fetches a handover from each member that agrees.

**What we rejected.** Comparing every new handover needs no new field, but a new client would fetch the whole chain from each of 100 members.

**What remains** is [epochs-9](epochs-9-retired-keys.md). As before, epochs that a client knew already are not compared, so a forged past that it has saved stays until it is given a trusted hash and a new file.

**Review.** A liar could still hide a forged chain by making it shorter than the true one: see [epochs-60](epochs-60-a-shorter-forged-chain.md).
By reading, one that omits or misstates the hash is asked only for the handovers that are new in this refresh, and the refresh waits for it no longer than for a silent one. An honest validator that is behind or ahead has the client's hash for its epoch.
The changed tests are as strict as before: they keep their assertions and limits, and their validators only gained the hash.
