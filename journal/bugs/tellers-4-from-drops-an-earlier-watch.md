# tellers-4: after a restore, `--from` dropped a watch from before it

**Found by** a test of the connector from outside.

**How it showed.** A connector with `--from 5` was asked to watch a wallet from 0. After a restore, 5 of its 7 credits were never filed again.

**Cause.** Every position in `watched-….db` was raised to `--from`. That was meant for an older release's wallets, which count from 0 for want of a better number (twice-1).

**Fix.** The database and the file keep the lowest position at which the feed has stood, and no position is raised beyond that.

**Test.** `feed::a_restored_database_gets_back_a_wallet_watched_from_before_the_feeds_beginning`.

**Cost.** A later `--from` no longer shortens the refill of a lost database, unless you delete the file too.
