# The three trade-offs, on real hosts

[Pipelining](leader-tenure.md), [shares to the leader](shares-to-the-leader.md) and
[fewer checkers](who-checks-signatures.md) were each chosen in the simulator, which has no CPU. Each one
costs or saves CPU, so real hosts might have chosen otherwise.

We put the losing side of each back into 84fe299 with
a small patch (`results/many-hosts/32-validators/variants.patch` at 77cd891) and ran the four in turn, twice: 32
validators on 16 hosts of 8 vCPUs, the reference round trips, 150,000 transfers a second for 20 s. The hosts
were noisy, the worst of each run losing 1.7 to 4.2 vCPUs to its neighbours, so p99 says little.

| | p50, ms | p99, ms | cores a validator | busiest sender |
|---|---|---|---|---|
| as shipped | 627\*, 594 | 983\*, 922 | 1.69\*, 1.82 | 1.06, 1.09 |
| shares to the author only | 759, 669 | 1,191, 941 | 1.80, 1.81 | 1.07, 1.07 |
| everyone checks every signature | 654, 608 | 1,016, 810 | 2.03, 2.08 | 1.06, 1.06 |
| a new leader for each block | 812, 844 | 1,978, 2,152 | **1.39, 1.42** | 1.93, 1.94 |

\* Three hosts missed the start and sent nothing, so this run had only 122,000 a second.

- **Shares to the leader** take 80 to 95 ms off the wait from certificate to block, for no CPU that shows in the mean.
- **Fewer checkers** save a quarter of a core, and nothing that we can see in latency. With
  [the faster verifier](batch-verifier.md) that is less than it used to be.
- **A leader for each block** is 0.4 core cheaper, which the simulator's count of separate checks had led us
  not to expect: it makes a fraction of the blocks, and so of the votes. It is also 220 ms slower at the median.
  The patch is not the whole of the old design, whose authors sent certificates to everyone, so its tail and its
  busiest sender are worse than they need be.

The number that we are judged by is the wait, so all three choices stand. A committee that is short of CPU gets
fewer blocks from [the pace](pace.md) instead.
