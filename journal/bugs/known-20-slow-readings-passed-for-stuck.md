# known-20: the simulator took a slow reading for a stuck one

**Found by** the simulator's campaign at 52f5ae93: `coded-4` seed 22002050 and `coded-16` seed 22000046 "got no further for 30 s".

**How it showed.** Logging each step on b1e7e849 showed that no reading had stalled. Each validator served another chunk about every 0.3 s, up to the step in which it was accused, 30 s after the reading began.

**Cause.** The check was wrong. It counts entries as progress only up to the log's length after the last committed block, and took that length once, at the start. If nobody had executed that block yet, the length was 0, and no entry ever counted.
Only coded seeds read for over 30 s: each of their hundreds of small chunks takes some round trips.

**Fix.** The length is taken anew in each step. The limit of 30 s, and what must be served, are the same.

**Tests.** `a_slow_reading_is_not_stuck_although_it_began_between_a_commit_and_its_execution` failed before. Both seeds hold on b1e7e849 with the fix.

**Cost.** None. The product is unchanged.
