# tellers-8: the gateway paid what it had called `AM05`

**Found by** a test of the paying programs from outside.

**How it showed.** A transaction came with another payment's UETR, and then without one. It was rejected, and then paid.

**Cause.** Its rejection rested on the other payment, so nothing in the ledger had its terms and ids.

**Fix.** It gets a veto under a reference that is made from its memo. The repeat is that veto's twin, and stays `PDNG`.

**Test.** `FinalityTest.whatCameWithAnothersIdIsNotPaidWhenItLosesThat`. At first one such veto kept the next `PDNG`, which `oneSuchRejectionDoesNotHoldUpTheNext` shows.

**Cost.** One transfer for each such rejection, and `PDNG` while none can be made. If it had no UETR, its correction waits about 90 s, for the announcement to end.
