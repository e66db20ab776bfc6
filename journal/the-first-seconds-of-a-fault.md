# The first seconds of a fault

## The problem

[On 100 hosts](ceiling-on-hosts.md) a third was killed in second 1. The worst second had a p99 of 7.7 s, and receipts came in waves for ten seconds. The target is 1.2 s.

All figures below are from the simulator, which shows the same waves. **Real hosts have not confirmed the changes.** The leader is among the dead.

    tidewater-lab sim --validators 100 --seeds 0 --hosts --cores 4 --slower 0.7 --crowded 10 --weight 100 --seconds 10 --faults FILE

## Four causes

- **Dead checkers (D8).** An author learned who was prompt only when a batch was ordered, and none was. So it named dead checkers until a first bundle had failed, over a second later.
- **Dead helpers (D16).** A peer counted as alive for 3 s. Busy authors handed parcels to the dead, and each loss cost 1.2 s and put every other helper on trial.
- **The first capacity (D2)** was 50 MB/s, and the load is 75. It had not yet risen, and it rises only as blocks are executed.
- **Far failover (F1).** The clients of the dead spread over the whole world, and up to 340 ms of round trip made their p99.

Under load every validator votes in each tick. So a peer is now *silent* when all of a quorum have been heard 190 ms later than it.
A peer that is only busy still votes, and a stall of the whole network silences nobody.

## What each change gains

| 31 hosts, `--slower 0.8 --crowded 3`, batches every 80 ms | p99 of seconds 1 to 9, s; seeds 0 to 2 |
|---|--:|
| none | 3.6; 2.9; 2.8 |
| no silent checkers, and failover to the nearer half | 3.4; 2.7; 3.1 |
| and no silent helpers | 2.1; 2.2; 2.0 |
| **and twice the first capacity** | 2.0; 1.8; 1.8 |
| not kept: the third row, and the window shared among the live at once | 2.4; 2.4; 2.5 |
| not kept: that, and a capacity that triples | 2.3; 2.4; 2.0 |

The rule for checkers shows when the leader survives. With a fifth killed at 300,000 a second, it alone took the worst second from 2.0 to 1.4 s.
The nearer half alone takes 20 to 200 ms off the p99 of the later seconds.

| 100 hosts | worst second's p99, s | seconds until the median is under 1.2 s |
|---|--:|--:|
| before, seed 0 | 5.2 | over 9 |
| no silent checkers or helpers | 3.1 | 4 |
| all four; seeds 0 to 2 | 2.6; 3.3; 3.1 | 2; 5; 4 |
| the same with batches every 80 ms, as shipped | 3.2; 3.3; 2.7 | 5; 4; 3 |

We had suspected dead leaders in a row, and a capacity that collapses. There was one election, and the capacity that we logged never fell.
More credit is not always better: a doubled start together with tripling was as bad as no change.

## What is left

**The target is missed, and cannot be met in the second in which the leader dies.** An election takes 1.9 s, and a transfer may be 0.4 s old by then.
Shorter timeouts would depose honest leaders. A badly placed winner passes the lead on after 2 s, and receipts dip again then.

With liars, nothing here helps the first seconds, whose p99 stays near 4 s. Of 812 transfers that took over 2 s among 31 hosts, 716 were those of the liars' own clients.
The SDK waits a timeout, then for a later transfer to overtake (F8), and then sends again. Less care would double the load in every stall.

## Two findings of a review

- A slow member handed a returned parcel to the next helper, which might be the next liar. It now seals what comes back (D16). One liar can still hold a parcel once, for 1.2 to 4 s.
- Peers that only ordering had banned kept their part of the window (D4), and could be helpers. They now count as dead, which also replaces a special case in the test for a bare quorum.

The commit "Trial switches for waits with and without faults" has the switches for all these trials.
