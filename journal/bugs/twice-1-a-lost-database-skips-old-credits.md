# twice-1: a migrated database that was lost skipped the credits from before the upgrade

**Found by** an attempt to break the later fixes of the feed and of `pay-file`.

**How it showed.** A reader's `after` gave two credits, and only the second from the database that was made anew.

**Cause.** The first fix of credits-1 took an older build's wallets to be watched only from the migration on.

**Fix.** They count from position 0 again, and a `from` always takes the feed back.

**Test.** `a_migrated_database_that_is_lost_gets_its_earlier_credits_back`.

**Cost.** A repeated call with `from` files and posts that stretch again. When the feed goes back, such wallets also get their movements from before they were watched.
