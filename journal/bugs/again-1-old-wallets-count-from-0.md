# again-1: another wallet's `from` posted an old wallet's credits from before its watch

**Found by** an attempt to break the fix of reads-5.

**How it showed.** After the upgrade from b1e7e849, a new wallet was watched with `from`. The webhook then got credits of Bob's that were already in his opening balance.

**Cause.** That release kept no position for a watch, so its wallets counted from 0 whenever the feed went back. twice-1 had accepted this as a cost.

**Fix.** The migration gives each such wallet the first position at which it was surely watched. No movement that was filed lies before that, so a lost database still gets them all back.

**Test.** `feed::a_feed_that_goes_back_files_nothing_from_before_an_old_wallet_was_watched`.

**Cost.** One look-up for each wallet in the migration. A database that an unreleased build had already migrated keeps its zeros, since they cannot be told from a `from` of 0.
