# field-3: two webhooks on one database lost credits to each other

**Found** by a test of the connector from outside.

**How it showed.** With two connectors and a receiver each, those got 35 and 10 of 40 credits.

**Cause.** There was one `last_delivered` for all.

**Fix.** Each URL has a row, under its hash. In a migrated database a new row begins at the old common position, so nothing is posted again. Refusing a second URL would have needed an option for every change of address.

**Test.** `each_webhook_of_a_shared_database_gets_every_credit`, and `a_database_of_b1e7e849_carries_on` for the migration.

**Cost.** A receiver that moves to another URL gets the earlier movements again.
