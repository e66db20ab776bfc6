# sluice-3: a wallet that came back to `--key` had a gap

**Found** by a test of the connector's fixes from outside. a2ceeff6 has it.

**How it showed.** A wallet was taken out with `--unwatch`, funded, and added again. The feed had 7.00 of its 5,007.00, at status 200.

**Cause.** `--unwatch` left no trace, so the wallet was not new and was not surveyed.

**Fix.** The database notes where the gap begins. When the wallet is a `--key` again, that stretch is surveyed, and the feed stops if it has moved.

**Test.** `a_wallet_that_has_moved_while_it_was_unwatched_stops_the_feed_when_it_is_back`.

**Cost.** One more table. The feed also stops if a member's pass or another copy has filed that stretch all the same.

## The rule that replaced it

The note was only in the database. If that was lost before the wallet came back, the gap was filed behind the readers, with no stop. The feed now notes each stretch just before it passes that without the wallet, in the database and in the file beside it. A start puts back what the database has not reached. A copy that files the wallet again surveys the stretch, or stops unasked if it lacks the wallet's key. A feed that reads the log notes nothing, and so no longer stops.

**Tests.** `a_wallet_that_comes_back_to_a_new_database_stops_the_feed`, `a_wallet_that_comes_back_stops_the_feed_only_if_it_has_moved_meanwhile`.

**Cost.** With `--unwatch`, two more writes for each batch. Not timed.

## A gap that an earlier release has left

Those noted nothing, not even whether they had read the log. So after an upgrade from a2ceeff6, the feed compares each watched wallet with the ledger, once, and stops for what is missing. Until then it files and posts, but answers readers with 503. A wallet that still has `--unwatch` is compared when it is back.

The first fix read statements, left out a feed that may read the log, and answered 200 meanwhile. We had thought that counts could not be compared, since a row of the feed is no transfer of one account. But the distinct positions of an account's debits and credits are its transfers, and the ledger signs their number. So counts come first, and only a wallet whose count differs has its statements read. That makes it cheap enough for every feed.

**Tests.** `a_gap_that_an_earlier_release_has_left_stops_the_feed`, and `a_gap_of_an_earlier_release_stops_a_feed_that_may_now_read_the_log`, which has lost its mark.

**Cost.** One pass over the stored movements for each currency, and up to two dated balances for each account that has moved. Readers wait for that. Progress is kept after each 1,024 wallets. See [bursar-7](bursar-7-the-comparison-was-slow-for-many-wallets.md) for many wallets. A long history has not been timed.

**Still open.** A feed with a member's token and no pass cannot count a wallet whose key it lacks ([bursar-1](bursar-1-an-upgrade-stopped-a-feed-with-a-token.md)). To compare that with the log would keep readers waiting for the whole log. `a_feed_with_a_members_token_and_a_customers_wallet_answers_after_an_upgrade` is marked for it.
