# Intervals in genesis, and letting the quorum set the clock

## The problem

[The pace](pace.md) measured the wait for a core, told every peer, and stretched a dozen timers in 29 files. It followed the middle validator,
but a certificate waits for the slowest one that a quorum needs. 843add9 put both intervals in genesis instead.

## Which intervals

100 simulated hosts of four cores, at 150,000 a second. One seed, 12 s.

| batch / block ms | p50 / p99 ms | cores | forgers: carried, p99 |
|---|--:|--:|--:|
| 125 / 62 | 659 / 872 | 1.59 | 114,000, 3.6 s |
| **160 / 80** | 651 / 864 | 1.41 | 138,000, 2.7 s |
| 200 / 80 | 686 / 870 | 1.30 | |

We had expected a longer interval to cost half its length. Up to 160 ms it costs nothing, because slow hosts saturate less.
Real hosts then gave 618 / 794 ms and 1.44 cores. The target of 1.3 cores needs about 200 ms, and is **missed**.

## Letting the quorum set the clock

An author sees how much longer than a round trip its last batch took to be certified. We tried two uses of that, at 125 ms and 250,000 a second:

| | carried | p50 / p99 ms |
|---|--:|--:|
| a fixed interval | 235,000 | 1,216 / 1,948 |
| at most three uncertified batches (a trial, not committed) | 247,000 | 975 / 1,650 |
| wait as long as that delay (aea7ddf) | 253,000 | 942 / 1,569 |

A count suits only one ratio of round trip to interval, so the second won. Without a bound it took `third-returns` to 10 s: when the uplink is what is full,
larger batches make things worse. So it stops at two intervals.

At 160 ms **its gain on hosts is not shown.** With and without it, p99 under forgers was 2.0 and 4.9 s, 2.1 and 1.9 s, and 3.5 and 2.5 s in three seeds.
At 250,000 a second it was 1.5 and 1.3 s. It stays because nothing else adapts on a saturated machine.

## What got worse

Old and new in turn on a 32-thread EPYC without IFMA, which these loads saturate:

| | 77cd891 | 39da417 | with a longer timeout and stretch |
|---|---|---|---|
| 4 at 350,000/s, p99 ms | 172, 173, 184, 2,861, 3,660 | 400, 687, 1,122 | 207, 266 |
| 16 at 150,000/s, thousands carried | 131, 134, 150, 153, 159 | **54, 74, 100** | **126, 137** |
| 4 at 200/s, p50 ms | 24.6, 25.6, 26.7 | 24.3, 24.6, 27.2 | not run |

We had not seen that the pace also stretched the timeout after which checkers are taken to be gone ([the bug](bugs/register.md#slow-checkers-were-taken-to-be-gone)).
The last column has that mended, and lets a small, near committee wait up to 100 ms. It is from before the window was widened.
What remains is blocks: nothing spaces them out any more. With 16 there are 3.6 times as many, and eight times the votes.
A leader that followed the same delay might close the gap. [We built that later](one-machine-again.md).
