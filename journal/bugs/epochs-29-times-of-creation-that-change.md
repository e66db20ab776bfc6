# epochs-29: where a file's time of creation follows each write, every restart lost the mark

**How it showed.** In the review of [epochs-26](epochs-26-restored-marks.md), with a stand-in for such a file system. We had no real one at hand.
A mark never fitted its own file there. After a power cut of more than f such validators, a healthy network would have needed `accept-loss`.

**Cause.** S10 believed whatever time the file system told.

**Fix.** A start touches the file, and looks whether that time moves. If so, it treats the file system as one without such times, and warns.

**Test.** `s10_no_mark_is_lost_because_times_of_creation_are_missing_or_follow_each_write`.

**Cost.** None. A file system that changes the time only when it is mounted again would still lose the mark. We know of none that could hold a validator.

**Review of the changed tests.** They are as strict where the file system keeps times of creation. Elsewhere four of them passed without checking anything.

**A second review** changed what `statx` tells, with a preloaded library: no times, always 0, whole seconds, and the last change. On the last three, two tests of the file failed, which would have broken the build there.
The tests now probe the file system, and use a file's inode as its time unless the real times are exact. A node takes that through `Hooks`. They pass in all four cases, and in each the planted bug is noticed.
A start now also warns of a time of 0.

**A third review,** by reading. Every assertion of the `s10` tests is as before, and none returns early now. The stand-in gives each new file another time, as exact times do, and is used only where those are missing.
