# answers-4: a stream of the log stayed open and silent for good

**How it showed.** At a validator that had been removed, a stream stopped at position 62 and never ended. Its client could not tell that from an idle network.

**Cause.** `Service::next_page` waited for the next position with no limit, and retried "behind" for ever.

**Fix.** After 5 s with nothing to give, the stream breaks with `behind` unless the validator has caught up. It also breaks if the entry has been in the log for 5 s and cannot be read.

**Test.** `a_stream_of_the_log_breaks_at_a_validator_that_cannot_follow`.

**Cost.** During an outage of the whole network streams break too, and clients must reconnect.
