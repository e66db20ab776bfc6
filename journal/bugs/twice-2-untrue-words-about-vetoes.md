# twice-2: untrue words about vetoes

**Found by** a test of the fixes from outside, beside again-5.

**How it showed.** An issuer that could make no veto was told that too few validators had answered. And a connector or `pay-file` that had kept its database gave the veto's `insufficient_funds`, id and time for a rejection that had been `below_reserve`.

**Cause.** One error stood for every failure of a veto. Answers came from the debits, which have only the veto.

**Fix.** `OutboxError::NoVeto` names what is lacking. A veto gives way to the early order for which it stands, if the database has that.

**Tests.** `test_an_issuer_is_told_why_it_can_make_no_veto`, and the end of `test_in_version_6_an_outbox_has_the_ledger_keep_its_early_rejections`.

**Cost.** One more look-up for such an answer.
