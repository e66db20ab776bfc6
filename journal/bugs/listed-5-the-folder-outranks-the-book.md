# listed-5: a folder's undone rejection answered for an alias

**Found by.** A reading of the gateway, noted as a lead.

**How it showed.** See [swift-7](swift-7-an-undone-rejection-hides-a-twin.md), which reproduced it.

**Cause.** The folder outranked the book.

**Fix.** That of swift-7.

**Test.** `DoubtsTest.aFoldersUndoneRejectionDoesNotHideTheNewHolderOfAnAlias`

**Cost.** None.
