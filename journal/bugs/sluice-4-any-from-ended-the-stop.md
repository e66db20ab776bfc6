# sluice-4: the stop for a new wallet ended although nothing was filed

**Found** by a test of the connector's fixes from outside. No release has had that stop.

**How it showed.** A `from` that was too late ended it. So did a restore of PostgreSQL under the running connector. The first credits were then missing, at status 200.

**Cause.** Any `from` counted as the bank's answer, and wallets were surveyed only at a start.

**Fix.** A `from` ends the stop for a wallet of `--key` only if that has not moved before it. The survey also runs again whenever such a wallet is put back into the database.

**Test.** `a_from_that_leaves_the_gap_does_not_end_the_stop`, `a_restore_under_a_running_connector_does_not_end_the_stop`.

**Cost.** A bank that wants only some of the earlier movements must acknowledge the rest. After a restore it may have to acknowledge again.

## The rule that replaced it

A database that had lost the survey but kept the wallet, as after a failover between those commits, got no new survey. What is due now follows from the database alone. The running feed looks when the watched wallets have changed, and every 2 s. Until that look the status can be 200. The database also keeps the stretch for which it has stopped, so that every copy judges a `from` by it, and `/v1/watched/unproven` gives its start as `missing_from`. After an upgrade from b1e7e849 no survey can tell what is missing, so there any `from` is still the bank's word.

**Tests.** `a_stop_that_a_running_connectors_database_has_lost_comes_back`, `a_from_that_leaves_a_movement_out_does_not_end_the_stop`.

**Cost.** The table `missing`, one more read of the cursor for each batch, and two small reads every 2 s. Not timed.
