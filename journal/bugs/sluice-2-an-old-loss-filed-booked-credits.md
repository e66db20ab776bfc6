# sluice-2: a second rewind for one loss filed credits that the bank had booked

**Found** by a test of the connector's fixes from outside. No release has had it.

**How it showed.** After a loss and its rewind, a funded wallet was added and acknowledged. The database was then made anew, and stopped for the old loss. That rewind filed the wallet's 5,000.00.

**Cause.** A rewind lowers the beginning of every later wallet, since its position may be void. Only the database knew that this loss had been dealt with.

**Fix.** The file beside the database notes how many losses there had been when the feed last agreed with the log. A rewind lowers wallets only for later losses, and no further than those reach. A count for each wallet would have needed a new column in both places.

A rewind from a folder without that file still lowers them, so the specification says where to run it.

**Test.** `a_second_rewind_for_a_loss_files_nothing_from_before_a_later_wallet_was_added`.

**Cost.** One more table in that file.
