# once-6: one command paid what the other had called rejected

**Found by** a test of the paying commands from outside.

**How it showed.** `send` of b1e7e849 was rejected. After the upgrade, `pay-file` paid that reference from the same folder, and likewise the other way round.

**Cause.** Such a rejection is only in the order files, or only in the folder's database. Each command read its own.

**Fix.** Each also heeds the other's early rejections (`Outbox::heeding`), before it files an order.

**Test.** `test_send_and_pay_file_heed_each_others_early_rejections`.

**Cost.** `pay-file` looks for one file for each row, and `send --reference` opens the database if there is one. Neither was timed.

**What is left.** The Python and Java outboxes do not read that database, so for them it is a lost outbox (known-9). A dry run counts a row that `send` had rejected as still to pay.
