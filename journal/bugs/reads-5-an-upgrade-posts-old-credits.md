# reads-5: an upgrade posted credits from before a wallet was watched

**Found by** an attempt to break the fixes of what readers are told.

**How it showed.** With no fault at all, a webhook got four credits that were already in the wallet's opening balance.

**Cause.** The fix of reading-2 read the stretch after the last movement again for every wallet. We knew of this cost, and wrongly took a true movement for harmless.

**Fix.** It does so only for wallets that were surely watched by then: those up to the last that has a movement. The others count from where the feed stood. Stopping to ask would have stopped many a plain upgrade, with a question that the operator cannot answer from the database.

**Test.** `feed::an_upgrade_files_nothing_from_before_a_wallet_was_watched`.

**Cost.** A part of reading-2 is open again.
