# ordering-25: under a light load the leader sends over three times the mean

Open. `hot-spot` among 100 allows three times, and gives 4.7 in every seed. It held before [statements](../statements.md).

**Cause.** Every block holds a quorum's statements, however few transfers it orders, and the leader sends it to everyone.
At 15,000 transfers a second the mean validator sends 7 MB/s, and the busiest 36. Ordering is 13% of all bytes.

| seed 20,000,000, for 2 s | blocks a second | busiest over mean | p50 / p99, ms |
|---|--:|--:|--:|
| as it is | 18 | 5.1 | 546 / 674 |
| a block interval of 150 ms | 7 | 2.8 | 618 / 834 |

So a leader that spaced its blocks by the payload would keep the limit, and every light load would wait 70 to 160 ms longer. We did not take that.
Relays would spare its uplink, but add a hop that liars can block. We have not built them.

**Spacing is no fix.** A leader must answer a statement within a quarter of the timeout, which is 187 ms. We tried that interval among 31, in seed 0:

| transfers a second | busiest over mean | with 187 ms | p50, ms | with 187 ms |
|--:|--:|--:|--:|--:|
| 100 | 4.3 | 8.0 | 460 | 575 |
| 1,000 | 8.1 | 4.0 | 505 | 621 |

A block holds a quorum's signatures, and costs every other member only a few. With little payload, only a block that others help to send can keep the limit.

**Test.** `under_a_light_load_not_even_the_leader_sends_three_times_the_mean`, and `hot-spot-100` in the simulator's campaign.
The first has a lighter load, gives 8.2, and is capped at 9. The second is capped at 5.
