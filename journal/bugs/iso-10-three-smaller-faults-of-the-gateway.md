# iso-10: three smaller faults of the gateway

**Found by** a test of the gateway from outside, as leads.

**How it showed.** A return was paid from an outbox with another salt. Two entries of one transfer shared an `AcctSvcrRef`, so an importer could drop one. A gateway whose key was not among a policy's first never paid.

**Cause.** Returns skipped the outbox's check. The reference was the transfer's position. A draft lists a policy's first keys.

**Fix.** Returns make the check. A transfer's later entries get `-2`, `-3` and so on. The gateway lists its own key.

**Test.** `OriginalsTest.anInvalidReturnStopsItsMessageAndSoDoesAnotherSalt`, `OriginalsTest.twoEntriesOfOneTransferHaveReferencesOfTheirOwn` and `FinalityTest.aGatewayPaysWithAnyKeyOfAPolicy`.

**Cost.** None.
