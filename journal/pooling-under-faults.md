# A hundred processes under faults

## The problem

We had run the faults on 16 processes, and on 100 only in the simulator, which has no CPU and so never
[pools](fixed-costs.md). The first runs with 100 processes on one 32-vCPU Xeon kept the promises, but
p99 stayed near 5 s for as long as a fault lasted, while half of the machine was idle.

    tidewater-lab bench --validators 100 --wallets 100000 --rate 8000 --seconds 35 --dir /dev/shm \
        --faults faults/leaders-crash.toml

There were three causes.

- **A dead author's turn went to the next one up.** The victims were validators 34 to 65, so validator 66
  had a third of all turns, ran into its rate cap, and sent 3.8 times the mean.
- **A muted flooder counted as alive whenever it reconnected,** and for 3 s after it was caught. It was then given
  parcels, and its batches were never read.
- **A lost parcel came back only after 4.2 s,** or 7.2 s if its batch was stuck.

## Telling a bad helper from a slow machine

The limits were that long on purpose: on a saturated machine all parcels are late together, and if all come back,
everyone makes batches of their own and the load doubles. A limit learned from recent waits has the same flaw,
since it is stale just when the machine slows down. Comparing with the quickest helper would let liars, by being
quick, have the honest ones blamed.

So a parcel comes back early only when *most* of those sent after it have come further. If all are slow,
none is overtaken, and a third cannot make a majority.

One run each, p99 in seconds for the transfers of each second. The fault begins at second 10.

| 8,000 a second | | the onset | seconds 17 to 34 | busiest sender |
|---|---|---|---|---|
| 33 crash, and return at 25 | 6801704 | 5.0 | 0.7 to 5.7 | 3.8 |
| | with ffa1c7e | 5.3 | 0.6 to 1.0 | 1.7 |
| 33 lie in four ways | 6801704 | 8.8 | 1.3 to 5.7 | 4.2 |
| | with ffa1c7e and [earlier muting](floods.md) | 5.6 | 0.6 to 1.7 | 1.5 |

## What lost

**Handing an overtaken parcel to the next turn** (4c0f43d, removed in d67f294), in place of a batch of our own.
That should spare up to 99 batches for each bad turn. With 33 losing power at 16,000 a second, the onset's p99 was 4.6 and 4.4 s
against 5.4. But the count of batches did not fall (1,364 against 1,389), p99 at the victims' return was 15 and 11 s against 8.6,
and a transfer could meet one censor after another.

## What is left

**The return of a third saturates a machine that they share.** At 16,000 a second, 67 validators and the relays took 17 cores.
Thirty-three that started and caught up took all the rest for over ten seconds, and two rounds failed. We thought of
holding a catch-up to 1.25 times the speed of the history that it replays. By our sums the machine would still have
been nine tenths full, and on real hosts a server's share would have gone only from 64 to 46 MB/s. Not built.

**The relays cost as much as the validators.** With the reference network's delays, 100 validators at 4,000 a second
answer in 1.4 s at p99. Under the liars' flood the same run broke P6 (`git show 57083689:results/faults/failures/liars-100-relayed.json`), with
38 s between receipts. Validators reported honest peers as silent, all at once, so we blame the relays, which buffer up to 16 MB for each of
3,300 flooded streams. Without delays the same faults held at twice the rate, and the campaign at 100 runs that way.
