# credits-1: `from` was ignored for wallets that an older build had watched

**Found by** an attempt to break the fixes of the feed.

**How it showed.** After the upgrade, `/v1/watched` with `from` answered 200, and filed nothing earlier.

**Cause.** The migration took those wallets to be filed from position 0.

**Fix.** A `from` always takes the feed back. A first fix changed the migration, and caused [twice-1](twice-1-a-lost-database-skips-old-credits.md).

**Test.** `a_database_of_b1e7e849_carries_on`.

**Cost.** None.
