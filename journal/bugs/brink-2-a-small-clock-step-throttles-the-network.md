# brink-2, quorum-2: a clock that steps 0.8 s ahead cuts the network to a quarter

**Found by** two tests from outside, one of the core and one at the limits. It is new since 5a038357.

**How it shows.** One of four is down, and another's clock steps ahead within the allowed skew. The rate falls from 9,000 a second to about 2,200, for some nine minutes.

**Cause.** A push is late by its age beyond the least age ever seen, and that least age rises by only 1 ms in a period. So the step counts as a queue (D2).

**Open.** We weighed two small fixes, and took neither. The least age of the last few seconds would forget a standing queue too. The ages of pings rise with those of pushes when our own link is full, so that would hide the queue that lateness is there to show.
The round trip of pings could tell a step from a queue. That belongs with the next change of flow control, whose runs would have to judge it.

**Test.** `d2_a_step_of_the_clock_is_soon_no_wait`, marked.
