# How often to seal a batch and propose a block

## The problem

A batch costs every validator a share and a certificate check, about 0.6 ms, and a block about 4 ms,
however little they hold. The intervals (*n* ms and *n*/2 ms) suit a validator with a few cores. In
[the baseline](baseline.md), 16 validators on one machine spent all of theirs on that fixed cost: at
20,000 transfers a second on the reference network they took 3.5 s at the median.

## The options

- **Seal by size:** wait for 75 KB, or at most 500 ms. It needs no signal, but adds half a second
  to a lightly loaded network that has CPU to spare. Not built.
- **A fixed number of batches in flight.** It slows down only once the delay is several times the
  interval that it needs, which at 100 validators on one machine is seconds. Not built.
- **Measure the wait for a core,** and stretch both intervals by a factor, the *pace*, until that
  wait is a tenth of a batch interval. Built in dc34e17.

Old and new in turn, three times each, on a 32-thread AMD EPYC without AVX-512:

| run | before, c792eae | with the pace, dc34e17 |
|---|---|---|
| 16 on the reference network, 20,000/s: p99, ms | 3,467 / 3,869 / 4,168 | 942 / 953 / 979 |
| 16, 50,000/s, which overloads it: µs a transfer | 103 / 118 / 119 | 57 / 63 / 64 |
| 4, 200,000/s, which overloads it: p99, ms | 6,472 / 7,369 / 7,754 | 2,075 / 4,743 / 6,681 |
| 4, 200/s: p50, ms | 25.4 / 26.1 / 26.4 | 24.4 / 26.2 / 27.0 |

## What we got wrong

**It could not find the pace in time.** A hundred validators on one machine start at full pace and
have drowned before the first review. A validator that knows its share of the machine now starts
from a floor worked out from that.

**On real hosts it did harm.** With 100 validators on 50 hosts at 150,000/s the pace ranged from 1 to
8 among the validators (second.json (`results/many-hosts/earlier/second.json` at 77cd891): p50 1,035 ms, p99
2,968). Three things were wrong with the idea there:

1. A validator's own batches are a hundredth of its load, so a slow one gains nothing by stretching
   them. Its clients just wait longer.
2. A leader is the busiest validator, so it stretched the blocks of everyone.
3. A batch leaves 99 times at once. At a pace of 2 that is a burst of 15 MB, and votes queued behind
   it in the hosts' network: connections whose least round trip was 140 ms averaged 230.

With six times the tolerance nearly all stayed at full pace, for 0.2 core more, and the same hosts
gave p50 787 and p99 1,051 (third.json (`results/many-hosts/earlier/third.json` at 77cd891)). That run also
had larger TCP buffers and kept freed memory, so the gain is not all the pace's. The tolerance is
now at least a quarter of the round trip to a quorum: over long distances the pace changes only
when a machine is really saturated.

That was not enough: a saturated leader still stretched everyone's blocks. The cost is the committee's,
so validators now tell each other their pace, and none slows down further than the middle one asks
(a656cd2). [What came after](real-hosts.md) raised the floor for four cores to 1.25.

At a pace of 4 or slower, stretching further costs more waiting than it saves. From there
[transfers are pooled, and votes go to the leader alone](fixed-costs.md).
