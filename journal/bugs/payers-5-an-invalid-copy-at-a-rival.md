# payers-5: a gateway rejected an invalid copy of what a rival then paid

**Found by** a test of the fixes from outside.

**How it showed.** One gateway had announced a transaction. Another got it with `<UETR/>`, and said `RJCT`.

**Cause.** Announcements were heeded only before a signature, and an invalid transaction needs none.

**Fix.** It is `PDNG` while an announcement has its reference or an id of a twin. Its terms may be missing, so half of each announced hash covers only the id.

**Test.** `RepeatsTest.norDoesItCallAnInvalidCopyOfThatRejected`.

**Cost.** An invalid transaction can wait 90 s for another with the same id.
