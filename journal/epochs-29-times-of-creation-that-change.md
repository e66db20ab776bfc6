# epochs-29: where a file's time of creation follows each write, every restart lost the mark

**How it showed.** In the review of [epochs-26](epochs-26-restored-marks.md), with a stand-in for such a file system. We had no real one at hand.
A mark never fitted its own file there. After a power cut of more than f such validators, a healthy network would have needed `accept-loss`.

**Cause.** S10 believed whatever time the file system told.

**Fix.** A start touches the file, and looks whether that time moves. If so, it treats the file system as one without such times, and warns.

**Test.** `s10_no_mark_is_lost_because_times_of_creation_are_missing_or_follow_each_write`.

**Cost.** None. A file system that changes the time only when it is mounted again would still lose the mark. We know of none that could hold a validator.

**Review of the changed tests.** They are as strict where the file system keeps times of creation. Elsewhere four of them pass without checking anything.
