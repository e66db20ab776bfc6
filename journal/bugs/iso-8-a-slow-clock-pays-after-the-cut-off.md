# iso-8: a gateway with a slow clock paid after the cut-off

**Found by** a test of the gateway from outside.

**How it showed.** With its clock five minutes behind, it paid two minutes after `RjctTm`.

**Cause.** It measured the time that was left on its own clock, and added that to the ledger's time.

**Fix.** No order is signed whose deadline is after the cut-off, so the ledger keeps the limit. For a fast clock, a time has come only if a date that validators have signed agrees (`Clocks`). That covers `FrTm`, the date, `BizPrcgDt` and `TM01`. While the two differ, the answer is `PDNG`.

**Test.** `TimesTest.noDeadlineIsSignedAfterTheCutOffWhenTheLedgerIsAhead`.

**Cost.** One more read for a message that has dates.
