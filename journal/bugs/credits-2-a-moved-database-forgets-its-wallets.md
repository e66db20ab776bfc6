# credits-2: a database that had moved, and was then lost, watched nothing

**Found by** an attempt to break the fixes of the feed.

**How it showed.** A database was moved to another path, and later made anew there. The intact list of wallets was ignored, and no credit was filed.

**Cause.** The list's file was named after the database's first place, and a new database looks under its present one.

**Fix.** The connector keeps the list under both names, and reads both.

**Test.** `a_database_that_is_restored_or_lost_gets_its_watched_wallets_back`.

**Cost.** A second file for a database that has moved.
