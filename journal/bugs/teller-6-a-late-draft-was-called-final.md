# teller-6: a late draft was "rejected", and its reference stayed free

**Found by** a test of paying once from outside.

**How it showed.** `submit` of a settlement's draft after the hold's expiry exited with 3, which is final. Another folder then paid under that reference.

**Cause.** Such a rejection enters no book. An outbox sends a note (O4), but `submit` has no key to sign one.

**Fix.** For a transfer with a claim, `hold_expired` gives 8 unless it is an outbox's answer. That code says nothing final about the reference. Code 5 would have told the user to correct a cause that cannot be corrected.

**Test.** `a_draft_that_comes_after_its_holds_expiry_is_not_called_final`.

**Cost.** `receipt verify` also gives 8 for the receipt of such a settlement that an outbox has called rejected, since the receipt cannot show the note.
