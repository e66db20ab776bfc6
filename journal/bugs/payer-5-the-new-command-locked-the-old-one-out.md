# payer-5: in version 6, the new command locked the old one out

**Found by** a test of the command and the SDKs from outside.

**How it showed.** On a network in version 6, the new `pay-file --dry-run` said to use the earlier program. That one then refused its own database: "a newer release has written" it.

**Cause.** The command opened the old database, which migrates it, and checked the network's version only afterwards.

**Fix.** The one place that opens such a database checks the version first. That covers `send`, `cancel`, `payment draft` and `pay-file`.

`connect` had the same fault, and dropped the tables from which an old copy pays. Its migration now refuses that step on a network without books, inside the transaction that would make it. It does so without `--key` too, since a copy that only follows the log may share its database with one that pays. A new database, and one of a2ceeff6, open as before.

**Test.** `below_version_7_the_command_leaves_an_earlier_database_as_it_is`, and `below_version_7_a_connector_leaves_an_earlier_database_as_it_is`.

**Cost.** A connector with an old database can be replaced only after the version has been raised, as the upgrade steps say. From version 7 the database is still migrated, and the old program can no longer pay there anyway once the book is open.
