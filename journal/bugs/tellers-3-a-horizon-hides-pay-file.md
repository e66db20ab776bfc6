# tellers-3: a horizon hid what `pay-file` had paid from the same folder

**Found by** a test of the paying programs from outside.

**How it showed.** After the horizon, `send --horizon` paid such a reference again, and one that had been rejected.

**Cause.** `pay-file` keeps its orders in a database that the other outboxes do not read. They knew them only from the debits.

**Fix.** In all three SDKs, no horizon applies to a wallet whose database is in the folder.

**Test.** `test_a_horizon_hides_nothing_in_a_folder_that_pay_file_uses`.

**Cost.** Such an outbox keeps all the wallet's debits in memory.
