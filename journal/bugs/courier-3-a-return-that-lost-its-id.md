# courier-3: a return that had lost or gained its `RtrId` was paid again

**Found by.** A test of the gateway from outside.

**How it showed.** A return of 400 of 1,000 USD came again without its `RtrId`, or had gained one. 800 went back.

**Cause.** A missing id counted as one more id.

**Fix.** A return with the amount of an earlier one is `PDNG` if just one of the two has an id. The same `RtrId` with another amount is `PDNG` too, and no longer `AM05`, since it may be a damaged copy. A stored `AM05` is given again.

**Test.** `ReturnsTest.aReturnThatHasGainedOrLostItsIdIsNeitherPaidAgainNorRejected`

**Cost.** After a return without an id, a second of the same amount must be made in two parts.
