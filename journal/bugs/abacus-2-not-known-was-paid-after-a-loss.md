# abacus-2: a reference whose answer was "not known" was paid after a loss

**Found by** a test of the outboxes' fixes from outside. No release has had it.

**How it showed.** Eight plain payments bore `RENT`, so `send` said "not known". The payer checked them, and paid under `RENT-9`. After a loss it gave both orders again, and both were paid.

**Cause.** `unclear` was taken for an open answer, and not kept. But it says that no outbox will pay the key, and sends the caller to a new one. The table of answers asserted the mistake.

**Fix.** In all three SDKs, whether an answer is kept is decided before it can become `unclear`. The command and the connector follow.

**Test.** `a_reference_whose_answer_was_not_known_is_not_paid_after_a_loss`, and each `unclear` case of `sdk/once.json`, which now has `kept: true`. The script that showed it now holds.

**Cost.** One synced line for each such key. While its database is down, the connector answers 503 for it, as for a conflict.
