# ledgerside-6: another firm's error spoilt the pacs.002

**Found by.** A test of the ledger's clients from outside.

**How it showed.** A firm's error had U+FFFF, and no XML parser read the report.

**Cause.** `Output` let U+FFFE and U+FFFF through.

**Fix.** They become U+FFFD, as all else does that XML 1.0 lacks. The log shows no control character of such a text.

**Test.** `ConnectorFaultsTest.noTextOfAnotherFirmSpoilsTheReport`

**Cost.** None.
