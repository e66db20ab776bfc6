# brink-2, quorum-2: a clock that steps 0.8 s ahead cuts the network to a quarter

**Found by** two tests from outside, one of the core and one at the limits. It is new since 5a038357.

**How it shows.** One of four is down, and another's clock steps ahead within the allowed skew. The rate falls from 9,000 a second to about 2,200, for some nine minutes.

**Cause.** A push is late by its age beyond the least age ever seen, and that least age rises by only 1 ms in a period. So the step counts as a queue (D2).

**Fix.** A push is late only beyond the age of its author's pings too. Their arrivals are kept by our uptime, so a step of our own clock shows at the next commit, and a peer's within three pings. That also keeps our own step out of the delay of L11, which had made the member slow for 25 s.

We had feared that pings would hide a full link, since they queue there too. But the round trip was already taken off, and holds the same queue. The least age of the last few seconds would have forgotten a standing queue.

**Tests.** `d2_a_step_of_the_clock_is_soon_no_wait`, which now also gives the pings' age, and `l11_a_step_of_our_clock_shows_at_once_and_one_of_a_peers_within_three_pings`.

**Cost.** One number for each peer at each commit.
