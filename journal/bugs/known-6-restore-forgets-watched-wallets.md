# known-6: a restored database forgot the wallets that were watched since

**Found** by a test of the connector from outside.

**How it showed.** Three of a wallet's four credits were never filed, also after it was watched again. Nothing gave a sign.

**Cause.** The list of wallets was only in the database, and a wallet could be watched only from the present on.

**Fix.** Each connector also keeps the list in a file beside its handovers, with the position from which each wallet counts. It puts back what the database lacks before it files anything. The file is named after the database: the name is stored in `feed`, and first made from the database's place. So it fits a restore on another host, and a database that is made anew in the same place.
`/v1/watched` takes `from`, which sends the feed and the webhooks back.

**What is still open.** If the file goes back together with the database, as when a whole machine is restored, the credits are missing until the bank watches its wallets again with `from`. The connector alone cannot mend that. Its state is then byte for byte that of a connector that was never asked, and the ledger knows nothing of the call. Only the caller remembers it.
Two ways out were considered. A count of calls inside `next` would change the numbers that readers have stored, and a webhook's receiver gives nothing back. Filing every wallet's movements would store the whole ledger at each bank, and still not know which to post.

**A second attempt** asked who else remembers the call. A reader does, if its `after` names a movement of the forgotten wallet. `/v1/movements` now answers 409 to that, with the cure. It stays silent for a reader whose last movement was another wallet's, and for a webhook.
No rule can close that. A restored image and a machine that was only switched off since the backup have the same files and get the same calls, so what stops the one stops every restart. The files' inode numbers would tell some restores, but no snapshot's, and would stop every move too.
A note on the ledger for each call would tell, but a feed need have no wallet to sign one with.

**A third look** found the words "the same calls" too wide. A reader that has read since the backup brings an `after` which the restored machine never gave out, and the connector could refuse that.
But so does a reader that turns to another copy, or to a new database, and its `after` is promised to stay valid. And if nothing was read between the backup and the restore, the calls are the same, while every later credit is missed. So no rule closes it.

Such a restore also loses the bookmarks since the backup, so a loss that the members have accepted among those positions goes unnoticed.

**Test.** `a_database_that_is_restored_or_lost_gets_its_watched_wallets_back` and `a_wallet_that_is_watched_from_an_earlier_position_gets_what_it_has_missed`. `so_does_one_whose_whole_machine_is_restored` is marked for the open part.

**Cost.** One more synced write for each call of `/v1/watched`, and a new column with its migration.

## Closed

The note on the ledger that the second attempt had dismissed is the cure: a call now needs a key. A restored feed meets the note of its lost call in the log, and stops. See [the connector on books](../the-connector-on-books.md).
The marked test is now `a_feed_whose_whole_machine_is_restored_stops_and_misses_nothing`. A call that an earlier release took has no note, so a backup from before that call still loses it.

## A connector without a key

It can be given a wallet only in `--watch FILE`. If that file goes back with the machine and the database, no connector can notice it.

**Proof.** Take two histories with the same backup and the same log. In the first, a wallet's line is added after the backup, and everything is then restored. In the second, the machine is switched off at the backup, and on again at the same later moment.
Without a key that has an account, the connector has written nothing to the ledger, and validators keep no record of reads. So both start with the same bytes, and get the same answers from the validators. If no reader has read in between, both get the same calls too.
So they do the same. The second must go on, and must post nothing of that wallet, which it was never given. So the first posts nothing of it either. When the line is added again, the two are still the same, and in the second the wallet's earlier credits must not be posted ([reads-5](reads-5-an-upgrade-posts-old-credits.md)).

The only ways out change the question: to refuse new lines without a key, or to ask at every start. We took neither, since a key with an account is the cure for whoever wants one. [The promises](../../docs/spec/promises.md#what-all-of-them-assume) state the assumption.

Nothing is lost for good. Once the line is back, a call with `from` files the missed credits, and needs no key. The test is `a_feed_without_a_key_goes_back_for_a_line_that_a_restore_took_from_its_file`.
