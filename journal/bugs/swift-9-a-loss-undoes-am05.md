# swift-9: a loss and a respelling undid `AM05`

**Found by.** A test of the gateway from outside.

**How it showed.** A transaction got `AM05` under a paid UETR. A loss undid that payment, and the transaction came again with `Michal` for `Michał`. It was paid.

**Cause.** Only a note under a hash of all its terms remembered it, and that hash covers the names.

**Fix.** `AM05` is now said only under a key that is rejected itself, which the outbox restores. For those that a2ceeff6 has given, an undone mark stops transactions with the same kinds of ids too. A new mark has a companion key, which lifts that, so the cure of a new UETR still works after a loss.

**Test.** `ReleasesTest.whatGotAm05IsNotPaidInAnotherSpellingAfterALoss`, on a folder that a2ceeff6 wrote.

**Cost.** One more claim in each mark's note, and one more search of the book's copy for each alias of a payment.

## Without any id but the UETR

Such an `AM05` of an earlier release has no mark. The folder has only a hash of its terms, so a respelt copy cannot be recognized. The gateway now says "not known" instead: once a loss has undone an answer that may be such a one, every transaction without a `TxId` or an `EndToEndId` stays `PDNG` at that folder. One with either id is paid.

To do that for every undone answer would hit each bank that has a loss. So the first run of this release lists the folder's answers whose keys have that form, and drops each whose record shows something else. A new folder's list is empty.

**Test.** The next test in `ReleasesTest` has lost its mark.

**Cost.** If a loss undoes a listed answer before its record was read, the doubt lasts although it was a plain rejection. One in four UETRs has that form. Those records are read when the first transaction without such ids comes.
