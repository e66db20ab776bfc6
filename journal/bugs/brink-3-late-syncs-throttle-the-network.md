# brink-3: late syncs at f+1 members cut the network to a third

**Found by** a test at the limits, from outside. It is new since 5a038357.

**How it shows.** All four are up, and two have syncs of 100 ms. The rate falls from 9,000 a second to about 3,000, and stays there.

**Cause.** The age of the oldest write is a part of the wait (D2). A sync's own latency is there at any load, so each smaller window leads to a smaller one. [campaign-43](campaign-43-late-syncs-put-execution-off.md) has the same root.

**Fix.** At any load a write waits for the sync that is under way, and then for its own. So it counts only beyond twice the quickest recent sync. That latency follows a rise by 1/64 of the time, and no more than a step is taken off, so a queue still shows.

**Test.** `d2_the_latency_of_a_disk_is_soon_no_wait`.

**Cost.** A disk that stays saturated is in time forgiven up to a step (370 ms) of its queue. In one seed of `needed-lagged` the p99 was 4.2 s with this and 5.1 s without, which is noise. A smaller run missed a limit of 3 s with it, and held without.
