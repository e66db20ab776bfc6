# banks-5: another wallet's payment was called ours

**Found** by a test of the connector from outside.

**How it showed.** Two connectors shared a database. One said `applied` of a key that only the other's wallet had paid.

**Cause.** The look-up did not ask whose the transfer was.

**Fix.** It answers `conflict`. We kept one set of keys for a database: with one for each wallet, a connector that has changed its wallet would pay old keys again.

**Test.** `another_wallets_payment_in_a_shared_database_is_not_called_ours`.

**Cost.** None.
