# teller-9: `pay-file` called a settled hold's reference rejected

**Found by** a test of paying once from outside.

**How it showed.** An invoice was paid by a hold and its settlement. A file with that reference was told that it "was rejected with other contents, or cancelled; it needs a new reference". That advice pays twice.

**Cause.** The text was chosen by whether the key's transfer has paid, and a hold itself pays nobody. The check of zeros passed over holds for the same reason.

**Fix.** Both look the transfer up. If it is applied and is no note, the row "may have been paid".

**Test.** `the_respelled_reference_of_a_settled_hold_is_not_paid_again`.

**Cost.** One look-up for each row that is in conflict and is not known to be paid.
