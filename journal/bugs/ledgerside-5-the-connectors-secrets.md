# ledgerside-5: errors show whole tokens (the connector's side, with those of outer-9 and admitted-14)

**Found** by tests of the SDKs, the gateway and a validator. The connector was then checked for the same mistakes.

**Tokens.** None of its own errors showed a secret. But it accepted an API token with a character such as U+200B, which a caller's library then refuses and prints. The token must now be printable ASCII.

**Caches (outer-9).** Its answers had no `Cache-Control`. A usual cache keeps none that was asked for with `Authorization`, but did keep `/ready`, and a proxy may add that header itself. Every answer now has `no-store`, from the server that all ports share.

**Published salts (admitted-14).** No fault here. No manual or script has a details secret that the connector takes: the placeholders are not base64, and the scripts draw theirs.

**Test.** `a_faulty_secret_is_refused_and_not_shown`, and `no_answer_may_be_cached`.

**Cost.** None.
