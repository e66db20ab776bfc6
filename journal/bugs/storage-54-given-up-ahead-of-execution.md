# storage-54: a rebuild gave up a segment that held what was yet to be executed

**How it showed.** In the review of [storage-46](storage-46-a-rebuild-that-meets-a-bad-object.md), and then in a test. A validator that is behind has a full disk, so its newest segments go to the archive. It loses their index, and one gives errors for a while.
That segment was given up. When it could be read again, a batch that no block had named yet, or the newest block, stayed absent. The object was unchanged, and peers could still supply both.

**Cause.** The check that lets a segment go covers only executed blocks. It waited for the newest block in the index, but a newer one may be in the bad segment, and so may batches that later blocks name.

**Fix (W10).** The keeper is told the validator's time. After 100 rounds, the check waits until block time is ten minutes past that moment. All that the segment holds was written before it, so by then it has been executed or has expired.
The wait for the newest block stays, for a clock that is far behind. With such a clock, only that wait is left.

**Test.** `w10_nor_one_with_a_batch_or_a_block_that_is_yet_to_be_executed` and `w10_that_rebuild_checks_all_history_only_once_ten_minutes_have_been_executed`, which fail without the wait, and the planted bug `segment-given-up-while-behind`.
The fix hid the planted bug `segment-given-up-unexecuted` from its test, so that test has a third case. It was not run with real processes, and the simulator has no unreadable objects.

**Cost.** A validator with such an object is not whole for ten minutes more, and for as long as block time stands still. In return, an error that passes within that time no longer costs a check of all history.

**Review.** Nothing is given up early. A restart begins the wait anew, and a clock that is ahead lengthens it by its error, or until a restart: `w10_a_restart_in_those_ten_minutes_gives_up_nothing`.
The rest is by reading. The validator's time never trails its newest commit by more than the skew, so even with a clock that is far behind, about ten minutes of new blocks come first.
A segment that has been given up does not come back when its object reads again. By then the check has read every executed block from elsewhere, and handovers and votes lie in files of their own.
