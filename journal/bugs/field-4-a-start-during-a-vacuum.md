# field-4: a start during a `VACUUM` stopped every copy's feed

**Found** by a test of the connector from outside.

**How it showed.** A new credit was not posted in 75 s, although one copy and the database were up.

**Cause.** Every start ran `CREATE INDEX IF NOT EXISTS`, which waits for a lock even if the index is there. Inserts queued behind it.

**Fix.** The schema is a list of steps, and `feed.steps` counts those that have run. A database that is up to date is only read. A step waits 1 s for a lock, and then logs that and tries again.

**Test.** `a_start_waits_for_no_vacuum`.

**Cost.** None.
