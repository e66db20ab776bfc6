# vetoes-2: the connector's migration was quadratic on PostgreSQL

**Found by** an attempt to break the fix of again-1.

**How it showed.** With 60,000 idle wallets and 30,000 movements, an upgraded connector did not serve within a minute.

**Cause.** That fix asked for each wallet's least movement. PostgreSQL planned this as a walk through all movements in order, which for an idle wallet never ends early.

**Fix.** The expression no longer fits that index, so the wallet's own is used. The step gives the same rows as before, so it was changed in place. We did not try a join, since the connector turns hash and merge joins off.

**Test.** `feed::a_migration_does_not_read_all_movements_for_each_idle_wallet` counts the rows that are read.

**Cost.** None.
