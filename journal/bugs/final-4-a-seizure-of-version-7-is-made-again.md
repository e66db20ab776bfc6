# final-4: a seizure of version 7 is made again

**Found by** a reading of what our own fix leaves.

**How it shows.** In protocol version 7, an issuer seizes with an SDK and no outbox. A repeat under that reference with `wallet seize` takes the money again, also after the version has been raised.

**Cause.** That version enters no seizure without claims in a book: see [ledgerside-7](ledgerside-7-a-seizure-was-made-twice.md).

**Fix.** A released version's results cannot change. But a seizure credits its issuer, so the issuer's own statement has it, and reading that takes no pass for the seized wallet. On a network that was founded before version 8, each SDK reads it before it signs a seizure under a free key (O11). What it finds is carried over by a note, so other folders need not read again.

A look-up or a cancellation does not read the statement. Until the seizure has been repeated once, they find its key free. That is still open, and `a_cancellation_does_not_deny_a_seizure_of_version_7` is marked as expected to fail for it.

**Test.** `in_version_7_too_a_seizure_without_an_outbox_is_not_made_again_by_one` has lost its mark. Python's `test_old_seizures.py` and Java's `OldSeizuresTest` do the same.

**Cost.** On such a network, each new seizure through an outbox reads the issuer's whole statement in that currency. Not timed.
