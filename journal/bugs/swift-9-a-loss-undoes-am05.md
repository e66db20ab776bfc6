# swift-9: a loss and a respelling undid `AM05`

**Found by.** A test of the gateway from outside.

**How it showed.** A transaction got `AM05` under a paid UETR. A loss undid that payment, and the transaction came again with `Michal` for `Michał`. It was paid.

**Cause.** Only a note under a hash of all its terms remembered it, and that hash covers the names.

**Fix.** `AM05` is now said only under a key that is rejected itself, which the outbox restores. For those that a2ceeff6 has given, an undone mark stops transactions with the same kinds of ids too. A new mark has a companion key, which lifts that, so the cure of a new UETR still works after a loss.

**Still open.** An `AM05` of an earlier release for a transaction that had no id but its UETR has no mark. The folder has only that hash of it, so a respelt copy cannot be recognized.

**Test.** `ReleasesTest.whatGotAm05IsNotPaidInAnotherSpellingAfterALoss`, on a folder that a2ceeff6 wrote. The next test there is marked as expected to fail.

**Cost.** One more claim in each mark's note, and one more search of the book's copy for each alias of a payment.
