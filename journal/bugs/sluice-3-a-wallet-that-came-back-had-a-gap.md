# sluice-3: a wallet that came back to `--key` had a gap

**Found** by a test of the connector's fixes from outside. a2ceeff6 has it.

**How it showed.** A wallet was taken out with `--unwatch`, funded, and added again. The feed had 7.00 of its 5,007.00, at status 200.

**Cause.** `--unwatch` left no trace, so the wallet was not new and was not surveyed.

**Fix.** The database notes where the gap begins. When the wallet is a `--key` again, that stretch is surveyed, and the feed stops if it has moved.

**Test.** `a_wallet_that_has_moved_while_it_was_unwatched_stops_the_feed_when_it_is_back`.

**Cost.** One more table. The feed also stops if a member's pass or another copy has filed that stretch all the same.
