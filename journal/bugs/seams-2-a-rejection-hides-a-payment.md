# seams-2: another wallet's rejection hid a paid key

**Found by** a test of the clients from outside.

**How it showed.** A connector paid a key from one of its wallets, and `send` was then rejected under that reference from the other. A copy with a new database called the key `rejected`.

**Cause.** Of a reference's debits, only a veto counted less than a payment. So the wallet that was read first won.

**Fix.** An outbox's payment counts before every debit that has paid nobody, also a gateway's veto.

**Test.** `another_wallets_rejection_hides_no_payment`.

**Cost.** A migration makes each database read its wallets' debits once more. A running connector keeps 33 bytes for each rejection that it has read.

That left a transfer which no outbox has made: see [repay-9](repay-9-a-rejection-hides-a-plain-payment.md).
