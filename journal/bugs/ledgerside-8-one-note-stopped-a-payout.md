# ledgerside-8: one note stopped a whole Python payout

**Found** by a test of policies from outside.

**How it showed.** One key of a policy made a note with the memo `carried ffff…` under one reference. `Outbox.submit_many` of 20 orders waited 60 s, and paid none.

**Cause.** Python waited for the named transfer, whose deadline never comes. It then failed the whole group for that one key. Java waited too, though only for that key.

**Fix.** In both, an id that is dated over 15 minutes ahead and is not in the log counts as undone, as in Rust. That alone would leave a note dated 14 minutes ahead. So Python also keeps a failure that concerns one key to its own order: a transfer without an outcome, a hold that nobody shows, or an old file that cannot be read. A failure of the network still fails the group at once, or 150 orders would each wait it out.

**Tests.** `test_a_key_without_an_answer_yet_fails_only_its_own_order`, `test_a_note_that_names_a_transfer_of_the_far_future_is_answered`.

**Cost.** A damaged file of an earlier release now gives `UnknownOutcome` for its key after the usual wait, and no longer `ValueError` at once.
