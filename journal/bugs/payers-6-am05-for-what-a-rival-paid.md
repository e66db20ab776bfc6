# payers-6: one gateway paid what a rival then called `AM05`

**Found by** a test of the fixes from outside.

**How it showed.** A message had two transactions with one UETR. Once the first was paid, a rival paid the second without that.

**Cause.** Any debit under a reference ends its announcement, but the veto of an `AM05` is signed after that debit.

**Fix.** Such a veto is announced anew, and reads the debits again.

**Test.** `RepeatsTest.whatARivalHasPaidIsNotRejectedForAUetrThatWasTakenMeanwhile`.

**Cost.** A marker and a reading for each `AM05`.
