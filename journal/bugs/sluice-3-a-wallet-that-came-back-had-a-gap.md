# sluice-3: a wallet that came back to `--key` had a gap

**Found** by a test of the connector's fixes from outside. a2ceeff6 has it.

**How it showed.** A wallet was taken out with `--unwatch`, funded, and added again. The feed had 7.00 of its 5,007.00, at status 200.

**Cause.** `--unwatch` left no trace, so the wallet was not new and was not surveyed.

**Fix.** The database notes where the gap begins. When the wallet is a `--key` again, that stretch is surveyed, and the feed stops if it has moved.

**Test.** `a_wallet_that_has_moved_while_it_was_unwatched_stops_the_feed_when_it_is_back`.

**Cost.** One more table. The feed also stops if a member's pass or another copy has filed that stretch all the same.

## The rule that replaced it

The note was only in the database. If that was lost before the wallet came back, the gap was filed behind the readers, with no stop. The feed now notes each stretch just before it passes that without the wallet, in the database and in the file beside it. A start puts back what the database has not reached. A copy that files the wallet again surveys the stretch, or stops unasked if it lacks the wallet's key. A feed that reads the log notes nothing, and so no longer stops.

**Not covered.** Earlier releases noted no gap. And `acknowledge` ends the stop, but leaves no hole (sluice-11): a feed that passes the stretch again files it. A wallet has one beginning, and holes would have to be kept like the wallets themselves.

**Tests.** `a_wallet_that_comes_back_to_a_new_database_stops_the_feed`, `a_wallet_that_comes_back_stops_the_feed_only_if_it_has_moved_meanwhile`. `an_acknowledged_gap_is_never_filed` is marked for sluice-11.

**Cost.** With `--unwatch`, two more writes for each batch. Not timed.
