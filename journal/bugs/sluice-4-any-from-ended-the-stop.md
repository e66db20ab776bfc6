# sluice-4: the stop for a new wallet ended although nothing was filed

**Found** by a test of the connector's fixes from outside. No release has had that stop.

**How it showed.** A `from` that was too late ended it. So did a restore of PostgreSQL under the running connector. The first credits were then missing, at status 200.

**Cause.** Any `from` counted as the bank's answer, and wallets were surveyed only at a start.

**Fix.** A `from` ends the stop for a wallet of `--key` only if that has not moved before it. The survey also runs again whenever such a wallet is put back into the database.

**Test.** `a_from_that_leaves_the_gap_does_not_end_the_stop`, `a_restore_under_a_running_connector_does_not_end_the_stop`.

**Cost.** A bank that wants only some of the earlier movements must acknowledge the rest. After a restore it may have to acknowledge again.
