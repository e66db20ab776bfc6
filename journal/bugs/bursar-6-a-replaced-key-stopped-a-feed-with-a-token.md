# bursar-6: a replaced key stopped a feed with a member's token

**Found by** a test of the connector's fixes from outside. The fix of abacus-7 had caused it.

**How it showed.** It was restarted with the old key file, and filed nothing more.

**Cause.** As in bursar-1: it may read the log, but not the book in which it looks ahead.

**Fix.** It then goes on, and takes up the notes as it meets them in the log.

**Test.** `a_replaced_key_stops_no_feed_that_has_a_members_token`.

**Cost.** If its machine is restored in that state, it may file a gap before it stops for it.
