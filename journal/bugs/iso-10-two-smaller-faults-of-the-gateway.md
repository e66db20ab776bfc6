# iso-10: two smaller faults of the gateway

**Found by** a test of the gateway from outside, as leads. The second is also banks-15.

**How it showed.** A return was paid from an outbox with another salt. Two entries of one transfer shared an `AcctSvcrRef`, so an importer could drop one.

**Cause.** Returns skipped the outbox's check. The reference was the transfer's position.

**Fix.** Returns make the check. A transfer's later entries get `-2`, `-3` and so on.

**Test.** `OriginalsTest.anInvalidReturnStopsItsMessageAndSoDoesAnotherSalt` and `OriginalsTest.twoEntriesOfOneTransferHaveReferencesOfTheirOwn`.

**Cost.** None.
