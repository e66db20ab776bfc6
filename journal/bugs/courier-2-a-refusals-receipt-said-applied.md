# courier-2: the receipt of a refused or cancelled payment said "applied"

**Found by** a test of the connector from outside.

**How it showed.** A firm refused a remittance, or a key was cancelled. The receipt for the answer's id had the status `applied` and the invoice's reference, and `receipt verify` exited with 0.

**Cause.** Such a key is used up by a note, which the ledger applies. The connector's answers and `cancel` translated that, but the receipts showed the ledger's own word.

**Fix.** One function puts a transfer into a receipt file, for the command and the connector. It gives a note the status `rejected`, so `receipt get`, `verify` and `renew` say "not paid", and exit with 3. Files that call a note `applied` are still genuine, and get the same verdict.

**Test.** `the_receipt_of_a_note_does_not_say_applied`.

**Cost.** The status in the JSON of `cancel` is now `rejected`. A validator's own API still shows the ledger's outcome, and so does the proof inside each file.
