# books-11: with `--horizon`, a connector paid again what its old database had paid

**Found** by the first test of that option on the databases of b1e7e849 and 5a038357.

**Cause.** The carry-over skips a wallet's applied payments, since its book has them. But after an upgrade the copy of that book is empty, so the horizon hid the older ones. The earlier release had answered those from its database.

**Fix.** No horizon applies to a database that has an earlier release's answers, as none does to an old folder of `pay-file`. A note for each old key would have cost an entry on the ledger each.

**Cost.** Such a connector reads its whole books whenever its outbox is empty.

**Tests.** `the_databases_of_b1e7e849_answer_as_before_with_keys_per_wallet_or_a_horizon`, and the same for 5a038357.

**Beside it.** The carry-over waits for other wallets' old orders that are still under way. It went by this machine's clock, which may be fast, and now goes by the ledger's time. That was found by reading.
`an_old_order_in_flight_and_its_repeat_are_paid_once` tests the wait, with a true clock.
