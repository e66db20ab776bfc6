# brink-3: late syncs at f+1 members cut the network to a third

**Found by** a test at the limits, from outside. It is new since 5a038357.

**How it shows.** All four are up, and two have syncs of 100 ms. The rate falls from 9,000 a second to about 3,000, and stays there.

**Cause.** The age of the oldest write is a part of the wait (D2). A sync's own latency is there at any load, so each smaller window leads to a smaller one. [campaign-43](campaign-43-late-syncs-put-execution-off.md) has the same root.

**Open.** Count only a write's time beyond the quickest recent one.

**Test.** `d2_the_latency_of_a_disk_is_soon_no_wait`, marked.
