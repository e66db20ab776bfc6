# answers-9: a validator that restarted told clients that it could not read its data

**How it showed.** During a join from a snapshot, a few reads got `storage`, with "task 413 was cancelled".

**Cause.** `Caller::read` took every failure of its thread for a failure of the disk, also a cancellation by the stop.

**Fix.** A cancelled read is "behind". It costs nothing.

**Test.** `a_read_that_a_stop_cancels_is_not_blamed_on_the_disk`.
