# remit-5: a hold that is filed late is never released

**Found** by a test of the connector from outside.

**How it showed.** After a call with an earlier `from`, an expired hold was in the feed, and stayed open until a restart.

**Cause.** The reader of open holds began again only if it happened to see the feed behind its own place.

**Fix.** The table `feed` counts each time that the feed goes back, and the reader begins again when that changes.

**Test.** `an_expired_hold_that_is_filed_late_is_released`.

**Cost.** It reads all movements again after each such call.
