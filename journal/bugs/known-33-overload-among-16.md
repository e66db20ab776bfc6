# known-33: overload among 16 can halve the goodput

**Still open, and mended in part.** [The last section](#traced-again) is the present state. The fault campaign (`git show 57083689:results/faults/16-validators-52f5ae93.md`) found it, on 8 shared vCPUs.

**How it showed.** Goodput was 54% of the capacity, where the limit is 90%. 6,272 of 437,797 transfers got no answer, and waits were normal only after 16 s.

**Cause.** The validators have two of the eight vCPUs, and the easy load nearly fills those.

- *The CPU goes to blocks, and not to transfers.* In a profile under overload, BLS took about a quarter, the kernel 28%, and clients' signatures about 4%. The pace (D2) should cut those fixed costs.
  But it only replaced a shorter interval, and was at most 306 ms for batches and 187 ms for blocks. Here the intervals are about 400 and 200 ms, so it did nothing.
- *Unanswered transfers seem to expire after they were accepted.* A validator took any with a horizon of 2.45 s left. But a batch alone took up to 3 s, after about 0.8 s for the check and the queue.

We had guessed that the floor under the capacity kept windows too wide. A trace showed windows near the true capacity.

**Fix.** The pace adds to both intervals. While room is scarce, a deadline must leave three times the pace beyond the horizon, up to 1 s.

One run each of `--rate 5000 --burst 8:10:5.5 --deadline-s 8`, on a machine with a load average of 200. The two unchanged runs show how much is noise.

| | goodput a second | no answer | normal waits after, s |
|---|--:|--:|--:|
| unchanged | 5,293; 8,859 | 1.75%; 0.05% | 16; 13 |
| the pace adds to both intervals | 7,966 | 0.25% | 10 |
| it adds to blocks, and deadlines must leave 1.4 horizons | 6,141 | 0.00% | 4 |

The campaign's own run, once on that crowded machine, then held its goodput and had normal waits after 9 s. 2,200 of 307,789 got no answer.
It missed only "a true capacity": its goodput was 126% of what it had measured. Before the fix, one run missed that too, and had normal waits after 12 s.

**Tests.** `d2_the_pace_adds_to_a_long_interval_too…` and `l2_a_leaders_pace_adds…` fail without the fix.

**Cost.** Under overload, waits grow by the pace, and short deadlines are refused sooner. Two runs got worse with the first version, whose margin had no cap, among other changes. Undoing the fix helps neither in the simulator: see [campaign-41](campaign-41-replays-among-100.md) and [limits-55](limits-55-probes-from-all-to-all.md).
`replay` with 100 processes left 3,547 without a receipt in place of 115. In seed 22000000 of `starved-liars-100`, 24% expired in place of 13%.

**Mark.** `overload` with 16 in `scripts/campaigns/fault-campaign`, for that verdict and about those figures. It does not apply on 2.1 cores or fewer, where campaign-4's mark stands as it was.
It stays until the run has held several times on an idle machine.

**Since [one controller](../one-controller.md),** blocks follow the quorum's delay, and not the leader's own. Two runs of the burst then acked 41 and 64% more than the older code in turn, and answered every transfer. A third collapsed while the machine's host withheld CPU.
One run of `scripts/campaigns/overload` missed only "a true capacity", so the mark stays.

**On the release, 2ddc45d4,** one run answered every transfer and had normal waits after 2 s. It missed only its goodput: 76% of a capacity of 19,052, since the first 6 s of the burst carried about half. That verdict has a mark of its own.

## Traced again

[Without noise](../long-intervals-and-overload.md#where-the-cpu-goes-among-16), the burst carries 94% of the capacity or more, and the CPU goes to blocks and transfers, not to refusals. Both marks in the fault campaign are deleted.
Our real runs cannot confirm that. Two whole campaigns, before and after, had a goodput of 126% and 140%, and so missed "a true capacity". The second also needed 16 s for normal waits. In single runs beside it, the machine's host took up to 29 of its 32 cores, and throughput fell in just those seconds.

**What stays** is in the controller's model, whose two loosened limits are back. That of 0.6 s holds. That of 90% in every second on a trip of 2 s does not: a window is then used in one wave, and the worst second carries 21%.
`d2_a_trip_of_two_seconds_still_carries_most` is marked for it. A cycle that may exceed the horizon reached 90% only after about 25 s, so we left it out.
