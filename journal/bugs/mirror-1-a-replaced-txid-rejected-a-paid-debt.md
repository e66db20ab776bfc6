# mirror-1: a replaced TxId rejected a paid debt

**Found by.** A test of the gateway from outside, after reading how aliases are shared. Random histories met it too.

**How it showed.** A transaction whose `TxId` was its `EndToEndId` was rejected. With a new `TxId` it was paid. A copy of that payment without its `TxId` got `RJCT`.

**Cause.** The payment left the `EndToEndId`'s alias to the rejected holder, which had the same kinds of ids. The copy had that holder's key, and a holder with a transaction's own key was never in its way.

**Fix.** `Precedent.standsForATwinOf`: a holder with a `TxId` and no UETR holds back a copy without a `TxId`, whatever its key.

**Test.** `CopiesTest.aPaidCopyIsNotRejectedByTheTxIdThatItHasReplaced`.

**Cost.** A copy of the rejected one that has lost its `TxId` is `PDNG` too, like any other that has lost an id.
