# mirror-5: a rejection became pending after a loss

**Found by.** Random histories at two gateways, with an accepted loss: 46 repeats in 400 families of copies. The fix for swift-7 had brought it in.

**How it showed.** After the loss, a respelt copy of a rejected transaction got `RJCT`. The transaction itself was then `PDNG` for ever. A late or invalid twin had the same effect.

**Cause.** An undone rejection claims its aliases anew, by a note whose key depends on its spelling. Whichever note came first was a twin to all the others.

**Fix.** A rejected holder with the same kinds of ids stops no rejection, since it stands for no payment. And a twin is not rejected beside a mark, so it cannot take the alias.
To answer from the marks alone would be simpler, but that is swift-7: another gateway may pay a twin before the marks are restored.

**What is left.** The same histories now have 2 such repeats, of one transaction. It stays `PDNG` if, after the loss, its twin has come under a paid key (mirror-7), or was rejected by a gateway that had not seen the marks. Either note may stand for a payment, and nothing shows that it does not. `CopiesTest.anUndoneRejectionIsToldAgainAfterItsTwinHasComeUnderAPaidKey` is marked.

**What we got wrong.** At first a transaction's own kind of mark stopped its rejection too. That took `AM05` from another `EndToEndId` under a rejected `TxId`, which `FinalityTest` showed.

**Test.** `CopiesTest.anUndoneRejectionIsToldAgainWhicheverCopyComesFirst`.

**Cost.** Up to six more look-ups in the local book for each rejection.
