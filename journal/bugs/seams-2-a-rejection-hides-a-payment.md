# seams-2: another wallet's rejection hid a paid key

**Found by** a test of the clients from outside.

**How it showed.** A connector paid a key from one of its wallets, and `send` was then rejected under that reference from the other. A copy with a new database called the key `rejected`.

**Cause.** Of a reference's debits, only a veto counted less than a payment. So the wallet that was read first won.

**Fix.** An outbox's payment counts before every debit that has paid nobody, also a gateway's veto.

**Test.** `another_wallets_rejection_hides_no_payment`.

**Cost.** A migration makes each database read its wallets' debits once more. A running connector keeps 33 bytes for each rejection that it has read.

**Still open (repay-9).** A transfer that no outbox has made counts less than a rejection, also than another wallet's. It may be a fee under the same reference, and then to count it first would call a rejected payment applied.
The ledger does not tell the two apart. An answer that names both has not been tried. `nor_one_that_no_outbox_has_made` is marked.
