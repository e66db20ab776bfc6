# Floods that a rate cap does not stop

## The problem

On real machines, 100 validators at 120,000 a second fell to 63,000 when 33 of them flooded, withheld,
dragged and lied (9753159). The quotas worked as designed, and that was the trouble. The links let each
peer send 1.25 times the rate cap, and for 33 flooders that is 68 MB/s on top of the honest 60, into
machines that carry about 110. A validator received 4.0 GB of batches, of which 1.9 GB were committed.

In a small committee it is worse, since the cap is generous: at 10 validators the lab's 20 MB/s flood
is within it.

## What we did

- **Prove the flood, then stop reading (D19).** Arrival times prove nothing, because a healed link
  delivers an honest backlog all at once. The dates on the batches do: an honest author seals within
  the cap. This costs an honest validator nothing, so the penalty can be a whole minute.
- **Slow down whoever sends far more than the others (D20).** The yardstick is the author in place f+1,
  which f flooders cannot raise. It applies only when CPU is short, so a burst in a quiet network is free.
- **Do not try a silent source again** after its 8 s rest. In that run receipts nearly stopped twice,
  ten seconds apart. We suspect the rests' ending, but did not prove it.

We did not lower the cap. It is what lets the committee carry twice its target.

## What we saw

Only on one overloaded machine (a load average of 100 to 300 on 32 cores), with `faults/liars.toml`
moved to second 6 and to random validators. With 25 validators at 3,000 a second the network collapsed
before and after, and in the last run even before the fault. The batches received by a validator fell
from 3.6 GB to 2.3 GB with D19, and to 0.8 GB with D20 too. With 10 validators at 1,500 a second, the
new code acked all 44,885 transfers at a p99 of 10 s, while the old code, run beside it, had not
finished after 150 s. None of that says whether the target of 3 s is met.

## What is left

At the target an honest author already uses half of its cap, so a flooder that keeps to the cap is
below D20's yardstick too. Thirty-three of those add 55 MB/s, and the machines must be sized for it.

A liar can also hand valid junk to every honest author, who then send it under their own names. That
looks just like a busy bank (D16), so neither rule sees it. Only D18's spare capacity bounds it.

## Muting was too late, and too soft

With D19 the liars' run on 50 hosts still had almost no receipts for eight seconds, and a p99 of 25 s.
Adding up what a muted flooder had got through explained much of it:

| to each victim, from each of 33 flooders | before | after |
|---|---|---|
| accepted before its dates give it away | 7 MB: we kept the dates' cap with the 4 s of burst that *arrivals* need | 1 MB |
| taken by the kernel after we stop reading | 4 MB, and again every 20 s, when the stuck connection ends | what is in flight |

What was accepted was certified too, and being withheld, had to be fetched by a third of the committee.
So an author's own burst went from 1.5 s to 250 ms, which it hardly used (D4 already limits what is on its way),
and the dates are kept to 500 ms. A muted lane's receive buffer is shrunk; on loopback that leaves under
1.5 MB where the test otherwise sees 4.9 (420595f).

Closing the connection would have been simpler, and we did not: the lane runs both ways, so the flooder would
lack our batches, stop signing them, and fetch them at our expense. A TLS 1.3 client can also send before it is
refused, so every redial would bring another window of flood.

This went to real hosts together with [quicker fetching](withheld-batches.md) and [the SDK's check-ups](sdk-failover.md),
so we cannot say what part of [the result](real-hosts.md#the-second-round) is whose.

## Junk in parcels

We later built the liar that hands out junk (`junk-parcels`), and D18's bound was loose: a helper's queue is
short until its cap is full. With 31 validators at 45% of their caps, the committee ordered up to 80% of them,
and the slowest transfer took 3.6 s. Now a helper takes parcels only within two thirds of its cap, which gave
57% and 1.0 s on the same six seeds, and left `hot-quarter` unchanged to the millisecond. A limit for each
forwarder would not do: one honest bank with a quarter of the traffic needs 11% of every helper's cap,
and 33 liars at that rate are more than all of it. The price is that nobody helps once the whole
committee is above two thirds.

## The first batch

What remained of the liars' tail on real hosts was [their first seconds](real-hosts.md#the-second-round). A token bucket lets
a flooder's first megabyte through, and we learnt of the second only when all of it had been read and hashed. For 33 flooders and 99
peers that is over 6 GB, and the first batches were checked, stored and ordered by everyone.

- **Credit for any batch far above the author's usual size** was our plan. But a receiver that has missed batches takes the usual
  size for less than it is, so it could never convict, only refuse. A liar would grow its size in four steps, and an honest burst would
  pay a round trip. Not built.
- **A bucket without debt and with less savings.** On paper it stops the first megabyte at 100 validators, only just at 50, and not
  at 16, and it slows every honest backlog. Not built.
- **Bound a batch by the time since the last one.** D3 already keeps an author to twice its cap for an interval, and that is a third of a
  megabyte in any large committee. A lost batch only lengthens the time, so the rule convicts. It never limits an honest author's rate.

We built the third. It needs only the header, so the links now show a long frame's first bytes to the validator, and a mute cuts the
frame off. The kernel then takes about what was in flight: 0.4 MB in a test with 1,500-byte packets, and 6.5 MB if we only stop reading.

With 50 real validators behind one link (`git show 77cd891:results/flood-onset`), an honest validator read 7 to 11 MB of flood where it had read 53 to 68, and p99
fell from 5.9 s to between 3.8 and 4.1. That is still over 3 s. With 16, in one pair of runs on a busy machine, it read 108 MB against 157, and
p99 was 5.2 s against 6.9: there the flood is little over the cap. A first try with 31 validators at 15,000 a second had collapsed before the
fault, on the old code, and we did not repeat it.

The simulator showed nothing. With 100 validators and the four lies, p99 was 1,737 ms before and after at `--link-mbit 1000`, and 1,720 at 10,000.
It has no CPU and no limit on what a validator receives, and that is where a flood hurts. We had also assumed that a withholder withholds its
flood too, so that a third must fetch it. The lab's liar sends its flood to everyone.

This stops only those who break the rule. A flooder that has been quiet for 200 ms still gets its first megabyte through, one that keeps to the cap
loses nothing, and one that dates its batches out of order is not caught. A review found that a restart made an honest author forget what its last batch owed,
which could already get it muted before this rule, and that one date far ahead turned D19 off for good (c93fca5).
