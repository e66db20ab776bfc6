# BBR or CUBIC, and what the hosts' tunnels really cost

## The problem

Real hosts answered about 180 ms later than the simulator, and 225,000 transfers a second had failed
with round trips far over their minimum. We blamed the tunnels that carry those hosts' traffic, and
suspected BBR too: it paces a batch's packets out, and every ten seconds it shrinks the window to four
packets to measure the path.

## The tunnel

Between two hosts 150 ms apart, with plain TCP and nothing else running:

| each way | the tunnel's CPU |
|---|---|
| 5,000 messages of 150 bytes a second | 0.31 to 0.38 core |
| 15,000 of them | 0.46 to 0.54 |
| 75 MB/s in messages of 59,000 bytes | 0.26 to 0.27 |
| about 130 to 180 MB/s | 0.44 to 0.50 |

So votes and shares, 1% of the bytes, cost it as much as the batches do.

## The two, side by side

Thirty-two validators on 16 hosts give each host the target's traffic for a third of the price. Runs of
22 s, in this order; the reports are in `32-validators` (`results/many-hosts/32-validators` at 77cd891).

| | a second | p50 / p99 ms | the worst host lost, of 8 vCPUs |
|---|---|---|---|
| BBR | 150,000 | 719 / 1,023 | 2.9 |
| CUBIC | 150,000 | 685 / 1,081 | 2.9 |
| BBR | 200,000 | 724 / 1,116 | 1.1 |
| BBR | 150,000 | 660 / 874 | 1.4 |
| CUBIC | 150,000 | 635 / 971 | 2.4 |
| CUBIC, 1% loss | 150,000 | 2,146 / 4,024 | 1.4 |
| CUBIC | 240,000 | 747 / 1,177 | 0.8 |

CUBIC is perhaps 30 ms quicker at the median and no better at p99, and 1% loss, which costs BBR about
100 ms at p99 with 100 validators, leaves it unable to carry the load. **BBR stays.** We thought of
starting each connection with CUBIC and switching at the first loss, and did not build it: the gain is
not in the tail, and unpaced bursts to one host lost 4 to 18% of their bytes in a two-host trial.

## What we had wrong

The tunnels' bytes were not the limit. At 240,000 a second a tunnel took 0.73 core, against 0.68 at
150,000. A validator took 2.15 cores against 2.03, because its cost is mostly in blocks and batches, not
in transfers. The tail belongs to whichever host is short of CPU.
