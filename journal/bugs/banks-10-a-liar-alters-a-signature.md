# banks-10: one liar altered a paid transfer's signature

**Found** by a test of banks' own uses from outside.

**How it showed.** `send --sign-only` printed a paid transfer as a liar had shown it, and `submit` then called it invalid.

**Cause.** An id leaves out the signatures, so a receipt does not vouch for them, and no SDK checked them.

**Fix.** Look-ups check them in all three SDKs, and so do Rust's proven statements. Validators admit a few signatures that Python's and Java's libraries refuse, so those two also take bytes that f+1 validators show.
The records of the whole log, and of Python's and Java's statements, are not checked: nothing that is derived from them uses a signature.
A second look found no broken promise. The id covers all else in a transfer, and statements, proofs, movements and debits use only that. An outbox looks a transfer up before it hands it on. Checking would cost a follower one Ed25519 verification for each record of the ledger.

**Tests.** `records` in the client's tests, `test_a_liar_neither_alters_a_signature…` and `RepeatsTest`.

**Cost.** One Ed25519 check for each signature that is fetched so.
