# purser-5: the list of a stop spans credits that the feed will still give

**Found by** a test of the connector from outside.

**How it showed.** A wallet had two gaps with a filed credit between them, and the reader was behind. The bank booked by hand what it lacked from `missing_from` to `complete_from`, and acknowledged. The feed then gave it the middle credit again. A bank that names its own bookings by position is safe.

**Cause.** `api/feed.rs` lists only the least `since` and the greatest `until`. During the stop the feed and its search give 503, so the bank has nothing else to go by.

**Proposed fix.** List the stretches, as `missing: [[since, until], …]`, and say that only those are withheld.

**Test.** `a_stop_does_not_list_a_filed_credit_between_two_gaps_as_missing`, marked as expected to fail. It asks for that field.
