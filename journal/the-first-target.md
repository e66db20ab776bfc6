# The first target, as measured at 25dc094


With 100 validators across the [reference network](../networks/kelpline-wan.toml) at 150,000 transfers a second, a verified receipt takes
**0.63 s at the median and 0.8 s at p99**, on 1.35 cores a validator. With a third of the validators lying, p99 is 1.5 to 1.6 s.
**Three targets are missed on these hosts:** the CPU, and two latencies with a third of the validators down. The tables give each.

**All figures on this page are from before the fixes for the outside review.** Only [runs with 4 and 16 validators](cost-of-the-fixes.md) have been repeated since.

Every figure has client signatures checked, batches synced before they are signed, TLS, execution and deduplication on, and 4,000,000 wallets.
Latency runs from the intended send time until the client has verified the receipt. [The lab](../lab/README.md) defines the figures.

## On 100 hosts

Each host is a virtual machine of 4 vCPUs, and runs one validator and its bank's client. A tunnel adds the round trips, and takes 0.5 vCPU.
The hosts are shared with others: the median one lost 3% of its CPU, and the worst a third. TCP uses BBR and [our settings](../deploy/sysctl.conf).
**Packets are up to 60,000 bytes,** so none of these figures is shown for a network with ordinary packets.

**Hosts differ by the hour, and these were good ones.** Our last version had a p99 of 0.87 s on them, and of 1.2 s on the set before. Expect less on busier hosts.

The runs are of commit 25dc094. Each has 18 to 38 s of load, of which the first 5 s are warm-up. Each row is one run unless it says otherwise, and no run is left out.
In all of them every transfer got a receipt, and P1 to P7 held. The fixes for the outside review came later. The reports are at `git show 57083689:results/many-hosts`.

| run | target | measured | |
|---|---|---|---|
| even load, runs 1, 2, 3 | p50 ≤ 650, p99 ≤ 900 ms | p50 632, 639, 629; p99 795, 807, 783 | met |
| its cost | ≤ 1.3 cores, ≤ 2 GiB | 1.35 cores, 1.2 GiB | **missed**, met |
| from idle to the full rate: the worst of the first 5 s of those runs | p99 ≤ 1.5 s | 0.89, 0.89 and 0.86 s. The machines' memory had been used before | met |
| bursts of twice and three times the rate, for a second | p99 ≤ 2 s | 1.49 s, and 1.85 s in the worst second. One bank, whose host lost almost half of its CPU, had 2.8 s | met |
| unequal banks, the largest with a quarter, each sending first to its own validator | p99 ≤ 1.5 s, for the largest and the smallest too | 0.95 s; largest 0.96, smallest 0.71, worst 0.97. There were 1.8 million refusals, after which the SDK went elsewhere | met |
| [the best-placed 33 lose power](../results/many-hosts/earlier/power-loss.json) and their network | gap ≤ 3 s; from 5 s on p99 ≤ 1.6 s; ≤ 2 s on return | gap 0.44 s, but one second had only 5,000 receipts, and transfers sent just then waited up to 4 s; then 1.48 to 1.72 s, by the second; 1.62 s on return | met; **missed** in 5 of 10 seconds; met |
| 33 forge, and lie to clients | the full rate, p99 ≤ 2.5 s | no growing backlog (147,000 a second with the onset), 1.53 s | met |
| 33 withhold, flood, lead slowly and lie | p99 ≤ 2.0 s | 1.61 s | met |
| 1% packet loss | p99 ≤ 1.1 s | 0.98 s | met |
| [15 s without a quorum](../results/many-hosts/earlier/heal.json), then a heal | ≥ 250,000 a second until the backlog is gone | 290,000 a second on average, from 2 s after the heal; the worst second had 242,000 | met on average |
| 250,000 a second | p99 ≤ 2 s | no growing backlog (246,000 a second with the onset), 1.36 s | met |
| 200,000 a second with 33 down | carried, p99 ≤ 2 s | carried; 2.5 s | **missed** |
| all 100 change their keys | gap ≤ 3 s | gap 1.2 s. Three handovers in quick succession left a backlog, and p99 was **7.7 s** | met |

![A third of the validators lose power for 15 s, and return](../docs/images/power-loss.svg)

### Why targets are missed

- **CPU:** about half is signatures. A longer batch interval would meet 1.3 cores in the simulator, and add about 35 ms to the median.
- **With a third down, every step waits for the slowest and farthest survivor.** Certifying takes 340 ms instead of 220, and committing 400 instead of 220.
- **200,000 a second is 90% of the survivors' rate caps.** So the backlog from the crash drains slowly, and lasted for the whole run.

![Where a transfer's time and a validator's CPU go](../docs/images/breakdown.svg)

## Against other systems, and our last version

Commit 77cd891 ran in turn with 25dc094, on the same hosts and with the same even loads:

| three runs each | p50 ms | p99 ms | cores |
|---|---|---|---|
| 77cd891 | 694, 694, 703 | 849, 867, 894 | 1.46 to 1.47 |
| 25dc094 | 632, 639, 629 | 795, 807, 783 | 1.35 |
| ratio of the medians | 0.91 | 0.92 | 0.93 |

We did not run 77cd891 under the other loads on these hosts.
The comparison below with Autobahn and Bullshark was made by an outside review, with 77cd891, on another set of such hosts. We have not repeated it, and do not hold its reports.

## On one machine

The aim is to be no worse than 77cd891. These are three runs of each build in turn, on a Xeon with 32 vCPUs and AVX-512 IFMA. Every transfer was acked.
Other work used a quarter of the CPUs or more during some of them, so single runs differ widely. The commands and reports (`git show 57083689:results/one-machine/README.md`).

| run | 77cd891 | 25dc094 | |
|---|---|---|---|
| 4 validators at 350,000 a second, p99 ms | 145, 152, 257 | 121, 223, 204 | about the same, with a tenth more CPU |
| 16 validators at 150,000 a second, p99 ms | 307, 662, 534 | 267, 1,537, 647 | **worse in two runs of three** |
| 4 validators, lightly loaded, p50 ms (target 25) | 16.4, 16.9, 17.3 | 20.7, 21.1, 23.4 | within the target, but **4 to 6 ms worse** |

The light load is slower because the leader waits for a late commit before its next block (L2). An EPYC without IFMA is saturated by the first two loads.
There [an earlier build](small-machines.md#four-validators) was worse than 77cd891 with 4 validators, and both missed the 25 ms. We have not repeated that.

A hundred processes on one machine still run, but transfers [wait for seconds](bugs/register.md#open-a-hundred-processes-on-one-machine-have-no-cpu-to-spare).
Overload (`git show 57083689:results/overload/README.md`) has a page of its own. So has memory under floods (`git show 57083689:results/memory/README.md`), with older code.

## 300 validators

[300 validators](../results/many-hosts/earlier/300-validators.json), three on each of those hosts, carried 5,000 transfers a second from 100,000 wallets. The batch interval was 2 s, and the block interval 1 s.
We killed the leader after 25 s. A real network [may no longer set](../docs/spec/amendments.md#parameters) such long intervals.

| | p50 | p99 | cores a validator |
|---|---|---|---|
| the simulator's prediction, for hosts of one core and no crash | 2.8 and 3.1 s | 4.4 and 5.3 s | 0.25 |
| measured | 2.3 s | 4.8 s; about 3.7 s without the crash | 0.20 |

The longest gap between receipts was 2.6 s. An earlier version [stopped for 49 s](bugs/register.md#open-300-validators-on-starved-hosts-stopped-giving-receipts) on hosts that gave each validator a quarter of a core.
We have not tried such real hosts again. Simulated ones of half a core still fail ([campaign-4](../KNOWN-ISSUES.md)).

## Autobahn and Bullshark

We offered 150,000 transfers a second to Tidewater and to the public code of two research systems, on the same 100 hosts, with an even load and no faults:

| 100 validators, five continents | carried | median latency | 99th percentile |
|---|--:|--:|--:|
| Tidewater, up to the verified receipt; three runs | all | 0.8 s | 1.1 to 1.4 s |
| Autobahn; two runs | all | 1.35 s | 2.0 and 2.1 s |
| Bullshark; one run | 107,000 a second | 5.8 s | 11.4 s |

The distances were emulated, and packets were up to 60,000 bytes. The Tidewater runs are of commit 77cd891, from before the fixes for an outside review. The others ran with their published settings, except that we cut
Autobahn's wait for all votes from 5 s to 200 ms. Autobahn's figures include no client signatures, execution, disk syncs or receipts. We compared nothing under faults.
