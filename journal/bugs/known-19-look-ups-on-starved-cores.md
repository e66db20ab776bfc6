# known-19: one client's look-ups collapse on starved cores

**Still open.** No fix was tried. Runs from outside found it: see [campaign-4](campaign-4-older-failures.md#look-ups-on-starved-cores).

**Cause,** by reading. A validator whose checks are late gives reads only their floor. A refused connection is paused until that floor has paid for it, so its next call times out. With a new connection for each call, none did.

**Test,** expected to fail: `a_flood_of_lookups_is_answered_or_refused_before_its_client_gives_up`. 1,700 connections poll an overdue id for 8 s, while the checks are held up. In one run 3,225 calls timed out and 518 were answered.
With the checks free, 13 timed out and 16,935 were answered. The test allows one in eleven. The late receipts have campaign-4's marks.
