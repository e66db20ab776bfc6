# final-4: a seizure of version 7 is made again

**Found by** a reading of what our own fix leaves.

**How it shows.** In protocol version 7, an issuer seizes with an SDK and no outbox. A repeat under that reference with `wallet seize` takes the money again, also after the version has been raised.

**Cause.** That version enters no seizure without claims in a book: see [ledgerside-7](ledgerside-7-a-seizure-was-made-twice.md).

**Fix.** A released version's results cannot change. But a seizure credits its issuer, so the issuer's own statement has it, and reading that takes no pass for the seized wallet. Each SDK adds those seizures to a key's uses, for a seizure, a cancellation and a look-up (O11).

The first fix read the statement only before it signed a seizure, and carried what it found over by a note. A look-up or `cancel` still found the key free, and a rejection hid a later plain seizure. That code is gone.
Only a wallet that the handovers show to have had the power in such an epoch reads anything. Once the network has version 8, there can be no more, so a process keeps its reading for the epoch.

**Tests.** `in_version_7_too_a_seizure_without_an_outbox_is_not_made_again_by_one` and `a_cancellation_does_not_deny_a_seizure_of_version_7` have lost their marks. Python's `test_old_seizures.py` and Java's `OldSeizuresTest` do the same.

**Cost.** Such an issuer reads its whole statement for each such call, or batch of look-ups, while the network has version 7. Later it does so once in each process and epoch. Not timed.
