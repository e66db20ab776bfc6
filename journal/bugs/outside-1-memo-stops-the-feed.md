# outside-1: one memo stopped the feed of a database that is not in UTF-8

**Found** by a test of the connector from outside.

**How it showed.** After a memo with `€`, a database in LATIN1 filed nothing more.

**Cause.** The server refused a character that its encoding lacks, and the feed repeated the same rows.

**Fix.** The stored JSON is ASCII, with escapes. Refusing such a database would have shut out those who have one.

**Test.** `any_memo_is_filed_in_a_database_that_is_not_in_utf_8`.

**Cost.** Up to three times the bytes for such characters.
