# A bare quorum: forgers, slow hosts and the window

## The problem

With 33 forgers, 100 hosts carried 122,000 of 150,000 transfers a second, at a p99 of 9.8 s. The simulator with cores showed why. Every certificate and
block then waits for whichever honest host is slowest, and that host is saturated. Each author has half as much again to send, a third of it to the liars.

## What we tried

100 simulated hosts, 12 to 17 s, with forgers from second 5. One seed each unless noted, and runs differ by more than some of these gains.

| change | without | with |
|---|---|---|
| push nothing to proven liars, and serve them one rate cap (68315a8) | 105 MB/s sent, p99 5.6 s | 85 MB/s, 5.1 s |
| learn of liars from ordering, which sees 30 signatures a second from each (6ef046a) | first bad second 3.1 s | 2.2 s |
| excuse slow peers from checking first (492de52), two seeds | 125,000 and 129,000/s | 133,000 and 140,000/s |
| ordering bans for 80 s, not 8 (a trial) | p99 2,685 ms | the same |
| a queue of 0.7 s of the cap, in a threefold burst (a trial) | p99 1,829 ms, 40,000 refusals | 1,825 ms, 11,000 |

[Longer intervals](intervals-in-genesis.md) did more than any of these. We had expected the most from the first row. It helps only against liars who are caught:
withholders and flooders sign good shares, and still get every push.

The links also sent a batch last to the farthest fifth of the peers, even when a quorum needed them. They now count only peers that are connected and get it.

**Sending the payload while the batch fills was not built.** Under an even load certifying takes about 235 ms, most of it the round trip,
and more frames would cost CPU, which is what the hosts lack.

## How much may be uncertified

The simulator and the hosts disagree.

| of the rate cap | 350 ms | 700 or 750 ms |
|---|---|---|
| real hosts, forgers, p50 / p99 | 1,575 / 3,250 ms, with a failed round | 1,195 / 1,950 ms |
| simulated hosts, forgers, p99 | 2.6 s (at 450 ms) | 2.8 s |
| `third-returns`, 31 validators, seeds 2 and 3 | 1.9 and 1.9 s | 11.9 and 9.1 s |

We took 750 ms, because real hosts decide and it is the initial window, so one constant goes. **The price is `third-returns`,** whose slowest uplinks have 2% to spare.
It already failed in three of four seeds, at up to 2.7 s, and now fails by far more. It is chaotic: later commits gave 1.6 to 12 s at 350 ms too.
We suspect that its clients' copies after 1.5 s tip it over, and have not shown that. An operator needs uplinks well above 110 MB/s.

## What is left

On hosts, with the wide window: 33 who withhold, flood, drag and lie give a p99 of 2.4 s against 2.0; a third down 1.7 s against 1.6, and up to 3.1 s as they return;
after a heal 200,000 to 250,000 a second. In the simulator 200,000 a second with a third down gives about 190,000. There the cause is the slowest host's CPU.
