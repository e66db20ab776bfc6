# mirror-4: a return was paid again as NOTPROVIDED

**Found by.** A test of the gateway from outside.

**How it showed.** 400 of 1,000 USD were returned under `R-1`, and again under the `RtrId` `NOTPROVIDED`. So it was in the other order.

**Cause.** The rule for a lost `RtrId` knew only an absent one. A pacs.008's ids already count `NOTPROVIDED` as none.

**Fix.** `Return.mayBeACopyOf` does so too. The memo's hash is unchanged, so stored returns are still found. An earlier return shows only that hash, and is tried in three spellings of the word.

**Test.** `CopiesTest.aReturnIsNotPaidAgainWithNotProvidedInThePlaceOfItsId`.

**Cost.** A second true return of the same amount needs a `RtrId` on both, or two parts.
