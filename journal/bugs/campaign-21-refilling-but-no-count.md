# campaign-21: just after a start, `/ready` said "refilling" and `/whole` said "catching up"

**How it showed.** `a_validator_that_joined_from_a_snapshot_is_neither_ready_nor_whole_until_it_has_refilled` failed once in 46 runs or so on overloaded cores. Both doors gave 503, as they must.

**Cause.** `/ready` asks the replica. `/whole` and the status take the core's count of blocks to refill, which reads 0 until the disk thread has first reported.

**Fix.** While the replica has blocks to refill, that count is at least 1. The test is unchanged. With the disk thread held back by hand for 6 s at each start, it fails in the same way without the fix, and passes with it.

**Test.** `a_validator_says_that_it_is_refilling_before_its_disk_thread_has_counted` keeps the count from the core for good. Without the fix, `/whole` says "catching up".

**Review.** By reading, the new count reaches only the status, the metrics, the console and the text of `/whole`. Whether a validator is whole or may stop does not depend on it, and no test changed.
