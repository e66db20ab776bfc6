# sluice-2: a second rewind for one loss filed credits that the bank had booked

**Found** by a test of the connector's fixes from outside. No release has had it.

**How it showed.** After a loss and its rewind, a funded wallet was added and acknowledged. The database was then made anew, and stopped for the old loss. That rewind filed the wallet's 5,000.00.

**Cause.** A rewind lowers the beginning of every later wallet, since its position may be void. Only the database knew that this loss had been dealt with.

**Fix.** The file beside the database notes how many losses there had been when the feed last agreed with the log. A rewind lowers wallets only for later losses, and no further than those reach. A count for each wallet would have needed a new column in both places.

A rewind from a folder without that file still lowers them, so the specification says where to run it.

**Test.** `a_second_rewind_for_a_loss_files_nothing_from_before_a_later_wallet_was_added`.

**Cost.** One more table in that file.

## The rule that replaced it

A rewind from another folder still filed the 5,000.00. So the count is gone. A rewind now takes wallets back only to the furthest bookmark that still holds, of the database or of a copy's trail. The feed can have come there only before the loss or after its rewind, so an earlier beginning is sound. A copy that stops leaves the end of its trail in the database, for a rewind that runs elsewhere. This also covers losses that have no count, and replaces the exception for one that the recheck has found.

Bookmarks thin out with age. So, by reading, a rewind can reach back beyond the beginning of a wallet that was added shortly before that loss. The bank is told to take back all that it has booked from there on.

**Test.** `a_later_wallet_keeps_its_beginning_through_a_rewind_from_another_folder_or_after_a_restore`.

**Cost.** The table `trail_ends` in place of the other, and a read and a write each second while the feed is stopped.

## The remainder

What the bank has acknowledged is now kept as a hole ([sluice-11](sluice-11-an-acknowledged-gap-is-filed.md)). So a rewind may take a wallet's beginning back, and still files none of those credits.
`a_rewind_to_before_a_wallet_was_added_files_none_of_its_acknowledged_credits` at first only set the tables, and so missed [abacus-4](abacus-4-a-rewind-filed-an-acknowledged-credit.md). It now accepts a loss and rewinds.

Its test now has a real loss and rewind, but runs only on SQLite, and no longer restarts the connector after the rewind.
