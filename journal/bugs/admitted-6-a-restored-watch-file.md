# admitted-6: a restored `--watch` file misses credits

**Found** by a test of the connector from outside. It had been listed as an assumption.

**How it showed.** A connector without a key got a new line, and was then restored. Its reader missed that wallet's credits, and got only 200. By reading, the same happened with a key whose note the ledger refused, and at the first start after an upgrade.

**Cause.** Only a note on the ledger shows a restored feed what it has lost. If the note could not be made, the wallet was added without one.

**Fix.** That fallback is gone. Without a key the connector does not start with a new line. While the note is refused, the feed answers 503 and tries again, and payments go on. Only a feed that has never watched anything needs no note.
If another copy's readers pass the new wallet's first movement while the note is made, they now get 409.

**Test.** `no_wallet_is_added_without_a_note_that_a_restored_feed_would_meet`. It replaces a test that asserted the loss, and mended it by hand.

**Cost.** A connector that only watches needs a `--group-key` with an account to add a wallet.
