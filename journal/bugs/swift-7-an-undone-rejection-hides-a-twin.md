# swift-7: an undone rejection hid a paid twin

**Found by.** A test of the gateway from outside. It confirmed the lead listed-5.

**How it showed.** After an accepted loss, a second gateway rejected one transaction and paid another with the same alias. The first gateway gave a late copy of the paid one `RJCT TM01`.

**Cause.** Its folder's undone answer outranked the book's entry for the alias, and an undone holder is passed over.

**Fix.** Aliases are looked up by `Book.searchLedger`, which does not heed the folder. They give no final answer, and the marks keep what the folder has told.

**Test.** `DoubtsTest.aFoldersUndoneRejectionDoesNotHideTheNewHolderOfAnAlias`. At first it passed without the fix: it used the example's outbox, which `localnet` restores when it starts.

**Cost.** None.
