# Needed members, on 100 hosts

**On moderately crowded hosts, the new flow control carries all of 150,000 a second for five minutes with a third down, at a p99 of 2.0 s.** But a2ceeff6 does not collapse on those hosts either.
In pairs, the new builds recover from the crash sooner, and their usual second is a tenth to a quarter quicker. CPU has hardly fallen. **On [a fourth set](#a-fourth-set-where-a2ceeff6-fails), where a2ceeff6 does fail, the new build had a p99 of 2.7 s in one run and 12.7 s in the other.** So the collapse is not gone.

## The questions

One machine carries a tenth of the load with 100 validators, has no tunnels and no other tenants, and gives a validator other proportions of bytes, batches and signatures. So three questions need 100 hosts:

1. At full size, which functions take a validator's 1.5 cores? That decides what to make cheaper.
2. Do the changes that end the collapses in the simulator also end them there?
3. What are the final figures, in turn with a2ceeff6 on the same hosts, beside the same run at a tenth of the load?

## Method

It is that of [the earlier tables](where-the-time-goes.md#method), with three sets of 100 hosts. Only runs on the same set compare. Each row is **one run,** and all have the same seed, so the same victims. Slowing ends 3 s after the load.

| set | builds | a calm a2ceeff6 takes | with a third down, others take from the median survivor | survivors that lose over 1.5 cores: in a usual second, and at most |
|---|---|--:|--:|--:|
| crowded (Zen 4) | a2ceeff6 | 1.58 cores | 0.40 cores | 7, 11 |
| second | a58ccfec, a2ceeff6 | 1.27 | 0.11 | 1, 2 |
| third | d00c1d85, 3799d59f, a2ceeff6 | 1.17 | 0.10 to 0.22 | 2 to 4, 7 |

a58ccfec is a first version of the design. d00c1d85 has all of it, and 3799d59f also stops a swamped member from [fetching into its own queue](the-past-on-spare-time.md#fetching-into-its-own-queue).

**Not every run was checked in full.** Clients verified every receipt. But the host of a dead validator reads the log from afar, at 100,000 entries a second, and we had the third set for 45 minutes.
So we left out some checks, and our time limit cut others off. The tables say on how many hosts the check finished. None of those found a violation on its host, but the comparison between hosts, and the verdict on P6, need all 100.
On the third set, the figures are of all 100 banks, from the clients' own records, in steps of 10 ms. On the second, and in the first run on the third, they are of the banks whose check finished.

## Every run

Waits are in seconds, of the acked transfers, by the second in which they were sent. *Settled* counts from 5 s after the fault. *Usual* is the median of those seconds' p99s, and *worst* the highest p99 of any second from second 5, mostly that of the crash.
Every transfer was acked, except where a row says otherwise.

| third set | build | lasted | from second 5: p50 / p99 | settled: p50 / p99 | usual | worst | cores | checks |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `third-down` | d00c1d85 | 307 | 1.07 / 2.06 | 1.07 / **2.04** | 1.35 | 3.7 | 1.15 | 67 |
| | d00c1d85 | 45 | 1.03 / 2.56 | 1.04 / **2.58** | 1.33 | 2.9 | 1.13 | 100 |
| | 3799d59f | 38 | 1.03 / 1.61 | 1.04 / 1.43 | 1.27 | 2.6 | 1.12 | 0 |
| | a2ceeff6 | 45 | 1.23 / 2.13 | 1.23 / 2.13 | 1.70 | 3.8 | 1.14 | 0 |
| **the limit:** the same at 15,000 a second | d00c1d85 | 45 | 0.86 / 1.64 | 0.86 / 1.52 | 1.08 | 2.4 | 0.57 | 100 |
| `swamped` | d00c1d85 | 50 | 1.02 / 2.16 | 1.15 / 1.65 | 1.45 | 3.1 | 1.18 | 100 |
| | 3799d59f | 45 | 0.89 / 1.56 | 1.06 / 1.49 | 1.32 | 2.6 | 1.14 | 64 |
| | a2ceeff6 | 50 | 1.11 / 3.87 | 1.28 / 1.99 | 1.65 | 5.2 | 1.27 | 100 |
| `lagged` | d00c1d85 | 50 | 0.86 / 2.21 | 1.00 / 1.65 | 1.25 | 4.5 | 1.13 | 67 |
| | a2ceeff6 | 50 | 0.96 / 3.85 | 1.17 / 2.12 | 1.57 | 6.1 | 1.22 | 0 |
| `third-withholds` | 3799d59f | 30 | 0.82 / 3.31 | 0.82 / 2.08 | 1.65 | 5.5 | 1.44 | 0 |
| | a2ceeff6 | 30 | 0.94 / 5.11 | 0.99 / 5.17 | 2.75 | 6.7 | 1.47 | 0 |
| restarts in waves of ten | d00c1d85 | 90 | 0.66 / 1.01 | | 1.00 | 1.7 | | 95 |
| | a2ceeff6 | 90 | 0.69 / 1.21 | | 1.11 | 1.8 | | 0 |
| calm | d00c1d85 | 24 | 0.61 / 0.94 | | 0.94 | 1.1 | 1.12 | 100 |
| | a2ceeff6 | 24 | 0.60 / 0.96 | | 0.95 | 1.3 | 1.17 | 0 |
| calm, the first run on fresh hosts | a2ceeff6 | 25 | 0.62 / 1.06 | | 0.92 | 2.0 | 1.16 | 99 |
| `overload`, 450,000 offered: 267,000 carried, refusals at a p99 of **2.25** | 3799d59f | 15 | 1.56 / 3.73 | | 3.50 | 4.1 | 1.57 | 0 |
| the same: 265,000, and 1.48 | a2ceeff6 | 15 | 1.50 / 3.54 | | 3.02 | 4.0 | 1.58 | 0 |

- **The five minutes** had no growing queue: the minutes' p99s were 2.0, 2.3, 1.5, 1.4 and 1.9 s. Of 295 seconds, 90 had a p99 over 1.5 s. The longest gap between receipts was 0.6 s.
  Of the 46,046,028 receipts, 234,958 were rejections, which the replay agreed with. We did not look up their reason.
  It ran with `local_segments = 1`, which lowers the disk's traffic from 426 to 287 MB/s. To make it fit, a script moved the oldest 4.7 GB of each archive to memory, after they were written. a2ceeff6 did not run for so long.
- **The crash** still stops nearly all receipts for 1 to 2 s. In `swamped` that was 1.9 s, against a2ceeff6's 1.6. But the p99 was back under 2 s after 2 s, against 8. In `lagged` it took 1 s, against 7.
- With withholders, a2ceeff6 had fallen behind when the load ended: it carried 137,000 a second from second 12, against 154,000.
- In the waves, the longest wait was 2.6 s, against 3.9. No client of the 95 had a gap of over 1.4 s.
- Time ran out before `moving`, which is the nearest that the lab has to a crowded set.

| other sets | build | lasted | from second 5: p50 / p99 | settled: p50 / p99 | usual | worst | cores | checks |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| crowded: calm | a2ceeff6 | 24 | 0.72 / 1.13 | | 1.12 | 1.4 | 1.58 | 100 |
| crowded: `third-down`. **75,000 a second carried,** 38% not acked | a2ceeff6 | 35 | 5.64 / 22.4 | 7.80 / **22.9** | 19.8 | 24.2 | 0.98 | 100 |
| second: calm | a58ccfec | 24 | 0.64 / **1.08** | | 1.00 | 1.4 | 1.29 | 100 |
| | a2ceeff6 | 24 | 0.63 / 0.91 | | 0.86 | 1.0 | 1.27 | 100 |
| second: `third-down` | a58ccfec | 45 | 1.05 / 2.11 | 1.05 / **1.97** | 1.36 | 2.8 | 1.25 | 59 |
| | a2ceeff6 | 45 | 1.11 / 3.31 | 1.09 / 1.70 | 1.51 | 5.3 | 1.31 | 96 |
| second: restarts in waves of ten | a58ccfec | 90 | 0.75 / 1.39 | | 1.20 | 2.3 | | 99 |

## The targets

All are judged on the third set. A slowed survivor is stopped for half of the time, and other tenants left some under 1.8 cores. So the bound with a third down is 1.5 times the limit: 2.28 s.
That limit is itself one run, and two bad seconds set it. By usual seconds, the five minutes are at 1.25 times the limit.

| target | measured | |
|---|---|---|
| a third down for five minutes: all carried, and no growing queue | so it was | met |
| its p99 within 1.5 times the limit | 2.04 s, or 1.34 times. Two short runs had 0.94 and **1.70** times | met over five minutes, **missed** in one short run |
| its p99 of 1.5 s, if every survivor keeps 1.8 cores | we had no such hosts | not shown |
| the same from 5 s after the crash, when survivors have lagged | all, at 1.49 to 1.65 s, for the 15 to 20 s that we ran on. The lab slows one such survivor, not two | met, in that milder case |
| waves: all acked, no gap over 2 s, no wait over 5 s | all; 1.4 s; 2.6 s | met |
| calm is no worse | 0.94 s against 0.96. a58ccfec was worse on the second set | met |
| withholders are no worse | 3.3 s against 5.1 | met |
| overload is no worse | as much carried, but 3.7 s against 3.5, and refusals in 2.25 s against 1.48 | **missed** |
| 0.75 times the cores | 0.96 times; 1.02 on the second set | **missed** |

On this set, a2ceeff6 also carries a third down, within 1.5 times the limit, and meets the limits of the waves. So "met" does not show that the design did it.

## Where the time goes

[The earlier entry](where-the-time-goes.md#phases) explains the tables. All four are of the third set. Five trips over the wire alone take 628 / 682 ms at p50 / p99 with a third down, and 434 / 518 when calm.

### A third down, before: a2ceeff6

Seconds 12 to 44 have 1,235 / 2,147 ms, or 2.0 / 3.1 times the wire. We slowed hosts 19, 43 and 61.

| mean ms | in all | to the seal | to the proposal | to the commit | to the results | to the receipt |
|---|--:|--:|--:|--:|--:|--:|
| typical | 1235 | 101 | 429 | 594 | 77 | 34 |
| slowest 1% | 2622 | 1227 | 586 | 687 | 73 | 49 |

| ms since the seal | half / 90% / last | the limit | its own delay: half / 90% / last | that last, at p99 | most often that last |
|---|--:|--:|--:|--:|--:|
| push arrived | 94 / 132 / 177 | 60 / 118 / 132 | 11 / 21 / 59 | 354 | 72 (16%), 27 (10%), 68 (10%) |
| checked | 96 / 135 / 184 | 60 / 118 / 132 | 1 / 5 / 21 | 118 | 72 (13%), 68 (11%), 19 (9%) |
| synced | 98 / 142 / 215 | 60 / 118 / 132 | 5 / 12 / 47 | 198 | 68 (20%), 72 (20%), 19 (12%) |
| sent the statement | 136 / 191 / 262 | 60 / 118 / 132 | 38 / 73 / 89 | 181 | 27 (5%), 29 (5%), 19 (4%) |
| the leader had it | 202 / 260 / 362 | 124 / 196 / 212 | 4 / 10 / 31 | 151 | 72 (24%), 27 (13%), 68 (11%) |
| certificate | 361 / 361 / 361 | 212 / 212 / 212 |  |  |  |
| proposed | 420 / 420 / 420 | 212 / 212 / 212 | 56 / 56 / 56 | 202 | 46 (66%), 35 (25%), 47 (9%) |
| proposal arrived | 487 / 510 / 549 | 271 / 296 / 302 | 5 / 11 / 49 | 294 | 72 (18%), 28 (13%), 68 (12%) |
| voted | 498 / 530 / 621 | 271 / 296 / 302 | 10 / 27 / 81 | 336 | 72 (26%), 68 (18%), 19 (17%) |
| executed | 515 / 563 / 2316 | 271 / 296 / 302 | 14 / 41 / 1774 | 2973 | 72 (53%), 68 (25%), 27 (8%) |
| sent the commit vote | 756 / 795 / 874 | 444 / 472 / 472 | 24 / 46 / 125 | 372 | 72 (20%), 68 (15%), 19 (13%) |
| committed | 1001 / 1040 / 1092 | 606 / 634 / 640 | 17 / 31 / 79 | 345 | 72 (16%), 68 (13%), 29 (12%) |
| had the results' signatures | 1071 / 1107 / 2373 | 606 / 634 / 640 | 91 / 123 / 1388 | 2592 | 72 (49%), 68 (26%), 19 (10%) |

| cores | mean | half / 90% / most | host 72 | host 68 | host 19 | host 27 | host 29 |
|---|--:|--:|--:|--:|--:|--:|--:|
| the validator, computing | 0.91 | 0.92 / 1.00 / 1.04 | 0.84 | 0.97 | 0.69 | 0.91 | 0.91 |
| the validator's links | 0.24 | 0.24 / 0.27 / 0.30 | 0.21 | 0.27 | 0.23 | 0.30 | 0.30 |
| the bank's client | 0.11 | 0.10 / 0.14 / 0.22 | 0.12 | 0.17 | 0.12 | 0.11 | 0.19 |
| other programs and the kernel | 0.96 | 1.01 / 1.14 / 1.19 | 0.06 | 0.61 | 0.95 | 0.60 | 0.74 |
| stolen by other machines | 0.35 | 0.18 / 0.93 / 2.36 | 2.36 | 1.42 | 0.39 | 1.41 | 1.13 |
| idle, waiting for the disk | 0.09 | 0.09 / 0.11 / 0.16 | 0.05 | 0.09 | 0.06 | 0.08 | 0.07 |
| idle, waiting for peers | 1.34 | 1.38 / 1.67 / 1.94 | 0.35 | 0.46 | 1.56 | 0.59 | 0.67 |
| the validator's threads that wait for a core | 2.69 | 2.21 / 5.55 / 7.81 | 7.27 | 6.94 | 7.81 | 5.87 | 5.65 |
| share of the time that the disk is busy | 0.23 | 0.21 / 0.33 / 0.41 | 0.38 | 0.41 | 0.18 | 0.35 | 0.32 |
| GB a second read and written | 0.41 | 0.42 / 0.43 / 0.46 | 0.22 | 0.22 | 0.30 | 0.35 | 0.36 |

### A third down, after: d00c1d85

The same seconds have 1,038 / 2,596 ms, or 1.7 / 3.8 times the wire. This is the worst of the three new runs.

| mean ms | in all | to the seal | to the proposal | to the commit | to the results | to the receipt |
|---|--:|--:|--:|--:|--:|--:|
| typical | 1038 | 82 | 398 | 503 | 31 | 24 |
| slowest 1% | 2694 | 113 | 978 | 1428 | 119 | 56 |

| ms since the seal | half / 90% / last | the limit | its own delay: half / 90% / last | that last, at p99 | most often that last |
|---|--:|--:|--:|--:|--:|
| push arrived | 95 / 131 / 169 | 60 / 118 / 132 | 12 / 20 / 49 | 985 | 2 (23%), 46 (10%), 70 (7%) |
| checked | 97 / 134 / 174 | 60 / 118 / 132 | 2 / 5 / 15 | 80 | 2 (8%), 68 (6%), 70 (5%) |
| synced | 92 / 141 / 185 | 60 / 118 / 132 | 5 / 10 / 30 | 130 | 70 (17%), 2 (15%), 19 (9%) |
| sent the statement | 134 / 196 / 242 | 60 / 118 / 132 | 49 / 74 / 86 | 229 | 68 (4%), 2 (4%), 70 (3%) |
| the leader had it | 195 / 270 / 332 | 124 / 194 / 212 | 8 / 16 / 29 | 175 | 2 (15%), 70 (13%), 46 (8%) |
| certificate | 332 / 332 / 332 | 212 / 212 / 212 |  |  |  |
| proposed | 394 / 394 / 394 | 212 / 212 / 212 | 63 / 63 / 63 | 178 | 37 (84%), 39 (16%) |
| proposal arrived | 462 / 483 / 509 | 271 / 296 / 302 | 5 / 11 / 37 | 1360 | 2 (26%), 70 (11%), 46 (10%) |
| voted | 472 / 496 / 556 | 271 / 296 / 302 | 8 / 21 / 57 | 540 | 2 (23%), 70 (17%), 72 (7%) |
| executed | 484 / 517 / 713 | 271 / 296 / 302 | 11 / 27 / 136 | 3512 | 2 (28%), 46 (20%), 70 (13%) |
| sent the commit vote | 687 / 721 / 773 | 444 / 472 / 472 | 16 / 32 / 90 | 781 | 2 (26%), 70 (15%), 46 (11%) |
| committed | 902 / 933 / 969 | 606 / 634 / 640 | 11 / 22 / 63 | 589 | 2 (27%), 70 (9%), 72 (9%) |
| had the results' signatures | 926 / 963 / 1073 | 606 / 634 / 640 | 6 / 25 / 106 | 2374 | 2 (25%), 46 (21%), 70 (13%) |

| cores | mean | half / 90% / most | host 2 | host 70 | host 46 | host 63 | host 4 |
|---|--:|--:|--:|--:|--:|--:|--:|
| the validator, computing | 0.90 | 0.91 / 1.00 / 1.13 | 0.75 | 0.78 | 0.69 | 0.91 | 0.82 |
| the validator's links | 0.24 | 0.24 / 0.27 / 0.30 | 0.26 | 0.23 | 0.21 | 0.26 | 0.26 |
| the bank's client | 0.10 | 0.10 / 0.15 / 0.20 | 0.11 | 0.15 | 0.17 | 0.15 | 0.14 |
| other programs and the kernel | 0.94 | 0.96 / 1.15 / 1.44 | 0.45 | 0.43 | 0.76 | 0.77 | 0.79 |
| stolen by other machines | 0.36 | 0.21 / 1.04 / 1.68 | 1.51 | 1.68 | 1.04 | 0.88 | 0.77 |
| idle, waiting for the disk | 0.09 | 0.09 / 0.11 / 0.17 | 0.08 | 0.13 | 0.08 | 0.11 | 0.08 |
| idle, waiting for peers | 1.35 | 1.35 / 1.77 / 2.02 | 0.82 | 0.60 | 1.05 | 0.91 | 1.13 |
| the validator's threads that wait for a core | 2.56 | 2.38 / 3.90 / 5.16 | 4.59 | 4.63 | 3.00 | 4.09 | 3.07 |
| share of the time that the disk is busy | 0.24 | 0.22 / 0.32 / 0.49 | 0.34 | 0.47 | 0.30 | 0.35 | 0.27 |
| GB a second read and written | 0.42 | 0.43 / 0.43 / 0.48 | 0.31 | 0.29 | 0.44 | 0.47 | 0.41 |

So the median survivor computes for 25% of its time, sends for 30%, loses 5% to other tenants, waits for the disk for 2%, and waits for peers for 34%.

### Calm, before: a2ceeff6

Seconds 5 to 23 have 603 / 948 ms, or 1.4 / 1.8 times the wire.

| mean ms | in all | to the seal | to the proposal | to the commit | to the results | to the receipt |
|---|--:|--:|--:|--:|--:|--:|
| typical | 603 | 62 | 227 | 301 | 6 | 7 |
| slowest 1% | 1246 | 289 | 265 | 502 | 161 | 29 |

| ms since the seal | half / 90% / last | the limit | its own delay: half / 90% / last | that last, at p99 | most often that last |
|---|--:|--:|--:|--:|--:|
| push arrived | 79 / 137 / 984 | 60 / 118 / 142 | 10 / 21 / 904 | 6810 | 27 (55%), 46 (22%), 82 (15%) |
| checked | 82 / 141 / 1020 | 60 / 118 / 142 | 1 / 4 / 26 | 190 | 58 (14%), 46 (14%), 9 (9%) |
| synced | 90 / 151 / 1121 | 60 / 118 / 142 | 5 / 12 / 117 | 472 | 27 (32%), 46 (21%), 9 (18%) |
| sent the statement | 124 / 197 / 285 | 60 / 118 / 142 | 45 / 74 / 81 | 122 | 45 (5%), 75 (3%), 9 (3%) |
| the leader had it | 192 / 275 / 378 | 124 / 194 / 232 | 5 / 10 / 47 | 248 | 27 (14%), 46 (13%), 58 (12%) |
| certificate | 200 / 200 / 200 | 150 / 150 / 150 |  |  |  |
| proposed | 219 / 219 / 219 | 150 / 150 / 150 | 19 / 19 / 19 | 79 | 34 (98%), 35 (2%) |
| proposal arrived | 287 / 313 / 626 | 210 / 234 / 241 | 4 / 11 / 346 | 1302 | 27 (52%), 82 (21%), 46 (20%) |
| voted | 300 / 332 / 586 | 210 / 234 / 241 | 11 / 29 / 121 | 460 | 27 (24%), 46 (22%), 58 (11%) |
| executed | 309 / 351 / 3412 | 210 / 234 / 241 | 8 / 24 / 1597 | 9514 | 46 (44%), 9 (25%), 27 (19%) |
| sent the commit vote | 407 / 460 / 708 | 300 / 344 / 374 | 13 / 33 / 303 | 1467 | 27 (37%), 46 (24%), 82 (14%) |
| committed | 519 / 546 / 877 | 414 / 441 / 446 | 7 / 20 / 349 | 1641 | 27 (48%), 46 (24%), 82 (20%) |
| had the results' signatures | 525 / 557 / 3416 | 414 / 441 / 446 | 4 / 17 / 2215 | 9400 | 46 (36%), 27 (28%), 9 (23%) |

| cores | mean | half / 90% / most | host 27 | host 46 | host 82 | host 9 | host 58 |
|---|--:|--:|--:|--:|--:|--:|--:|
| the validator, computing | 0.92 | 0.92 / 1.03 / 1.11 | 0.70 | 0.80 | 0.78 | 0.80 | 0.83 |
| the validator's links | 0.26 | 0.25 / 0.30 / 0.33 | 0.28 | 0.24 | 0.26 | 0.30 | 0.24 |
| the bank's client | 0.10 | 0.09 / 0.13 / 0.19 | 0.15 | 0.17 | 0.09 | 0.09 | 0.12 |
| other programs and the kernel | 0.99 | 1.06 / 1.19 / 1.27 | 0.00 | 0.32 | 0.58 | 0.34 | 0.27 |
| stolen by other machines | 0.46 | 0.28 / 1.18 / 2.50 | 2.50 | 1.95 | 1.26 | 1.89 | 2.14 |
| idle, waiting for the disk | 0.10 | 0.11 / 0.13 / 0.14 | 0.05 | 0.07 | 0.09 | 0.06 | 0.06 |
| idle, waiting for peers | 1.16 | 1.17 / 1.55 / 1.77 | 0.27 | 0.44 | 0.93 | 0.49 | 0.33 |
| the validator's threads that wait for a core | 2.64 | 2.42 / 4.72 / 7.25 | 6.89 | 6.38 | 3.47 | 6.26 | 7.25 |
| share of the time that the disk is busy | 0.27 | 0.26 / 0.36 / 0.50 | 0.45 | 0.37 | 0.32 | 0.39 | 0.39 |
| GB a second read and written | 0.40 | 0.41 / 0.43 / 0.44 | 0.13 | 0.28 | 0.28 | 0.26 | 0.19 |

### Calm, after: d00c1d85

They have 614 / 947 ms.

| mean ms | in all | to the seal | to the proposal | to the commit | to the results | to the receipt |
|---|--:|--:|--:|--:|--:|--:|
| typical | 614 | 61 | 238 | 301 | 6 | 8 |
| slowest 1% | 1144 | 251 | 306 | 433 | 114 | 40 |

| ms since the seal | half / 90% / last | the limit | its own delay: half / 90% / last | that last, at p99 | most often that last |
|---|--:|--:|--:|--:|--:|
| push arrived | 78 / 137 / 394 | 60 / 118 / 142 | 11 / 22 / 315 | 2918 | 18 (45%), 90 (23%), 21 (11%) |
| checked | 80 / 140 / 410 | 60 / 118 / 142 | 1 / 5 / 24 | 207 | 18 (19%), 68 (8%), 21 (8%) |
| synced | 87 / 150 / 448 | 60 / 118 / 142 | 5 / 11 / 62 | 380 | 18 (23%), 27 (14%), 21 (11%) |
| sent the statement | 124 / 196 / 329 | 60 / 118 / 142 | 33 / 73 / 82 | 121 | 78 (3%), 91 (3%), 32 (3%) |
| the leader had it | 196 / 276 / 439 | 124 / 194 / 232 | 4 / 11 / 57 | 453 | 18 (30%), 21 (8%), 90 (8%) |
| certificate | 206 / 206 / 206 | 150 / 150 / 150 |  |  |  |
| proposed | 226 / 226 / 226 | 150 / 150 / 150 | 19 / 19 / 19 | 101 | 37 (95%), 36 (5%) |
| proposal arrived | 296 / 322 / 741 | 210 / 234 / 241 | 4 / 12 / 483 | 2818 | 18 (62%), 21 (10%), 90 (6%) |
| voted | 307 / 341 / 514 | 210 / 234 / 241 | 10 / 28 / 97 | 213 | 21 (11%), 68 (10%), 39 (9%) |
| executed | 315 / 362 / 2923 | 210 / 234 / 241 | 8 / 24 / 430 | 4632 | 18 (46%), 68 (10%), 91 (7%) |
| sent the commit vote | 414 / 465 / 660 | 300 / 344 / 374 | 12 / 34 / 231 | 1032 | 18 (39%), 90 (18%), 21 (10%) |
| committed | 524 / 551 / 799 | 414 / 441 / 446 | 7 / 19 / 273 | 1078 | 18 (48%), 90 (18%), 21 (10%) |
| had the results' signatures | 528 / 562 / 2928 | 414 / 441 / 446 | 4 / 15 / 2409 | 4567 | 18 (75%), 95 (6%), 91 (5%) |

| cores | mean | half / 90% / most | host 18 | host 90 | host 21 | host 68 | host 27 |
|---|--:|--:|--:|--:|--:|--:|--:|
| the validator, computing | 0.87 | 0.87 / 1.01 / 1.09 | 0.75 | 0.76 | 0.79 | 0.93 | 0.81 |
| the validator's links | 0.25 | 0.25 / 0.29 / 0.33 | 0.29 | 0.29 | 0.29 | 0.31 | 0.27 |
| the bank's client | 0.10 | 0.09 / 0.13 / 0.17 | 0.12 | 0.10 | 0.13 | 0.13 | 0.15 |
| other programs and the kernel | 1.03 | 1.08 / 1.37 / 1.54 | 0.16 | 0.51 | 0.47 | 0.75 | 0.44 |
| stolen by other machines | 0.44 | 0.20 / 1.36 / 2.31 | 2.31 | 1.64 | 1.71 | 1.42 | 1.92 |
| idle, waiting for the disk | 0.10 | 0.10 / 0.12 / 0.21 | 0.04 | 0.08 | 0.07 | 0.05 | 0.06 |
| idle, waiting for peers | 1.22 | 1.24 / 1.62 / 2.08 | 0.29 | 0.59 | 0.51 | 0.40 | 0.36 |
| the validator's threads that wait for a core | 2.59 | 2.15 / 4.71 / 7.98 | 7.98 | 4.67 | 5.60 | 7.01 | 6.39 |
| share of the time that the disk is busy | 0.27 | 0.25 / 0.38 / 0.54 | 0.45 | 0.38 | 0.37 | 0.37 | 0.41 |
| GB a second read and written | 0.40 | 0.41 / 0.43 / 0.45 | 0.16 | 0.24 | 0.27 | 0.20 | 0.19 |

## What stands in the way

1. **Three quorums in a row wait for the worst host of the moment.** The typical transfer takes 1,038 ms, against 868 at a tenth of the load and 628 on the wire. So more of the excess is there without the load than comes with it.
   The hosts that are most often last lose 1.0 to 1.7 cores to other tenants, and none of the five is one that we slowed. The median host has 1.35 idle cores, and cannot sign for them.
2. **The tail has moved from the queue to the protocol.** The slowest 1% waited 1,227 ms for their seal, and now wait 113. The last executor's own delay fell from 1,774 ms to 136.
   But in this run they took 2,406 ms from the seal to the commit, against 1,273. Around seconds 16 to 18, the p99 rose to 2.8 s. In the worst 1% of batches, the last push was 1 s late, and the last proposal 1.4 s. **We have not traced why.** The run at a tenth of the load has bad seconds too.
3. **Each member has as much to do as before.** It takes 1.12 cores against 1.17, where the roofline is 0.4, and its disk moves 413 MB/s against 412.
   A profile of a2ceeff6 on nine of the crowded hosts answers the first question: the workers take 0.42 cores, the batch links 0.30, execution 0.17, the log 0.14, the core 0.12, the control links 0.11, and chunks, cuts and the archive 0.21.
   The largest functions there are the signatures' arithmetic, at 0.12, and the links' copying, at 0.07. No single cut gives a quarter. [What was tried](fewer-copies-and-wake-ups.md) has an entry of its own.
4. **Under overload the median host has 0.4 idle cores,** with either build, at about 266,000 a second. We have not traced why refusals were slower in the one pair.

Our wrong guess: we planned the measurement as if a2ceeff6 would collapse on any 100 shared hosts. It did on one of the first three sets, and that one came before there was a new build to compare.
`swamped` and `lagged`, which make a2ceeff6 collapse in the simulator, cost it only 7 to 8 s of long waits on hosts this quick.

## A fourth set, where a2ceeff6 fails

The second question was still open, so we took one more set for four runs of `third-down`, after a discarded one. By their instruction sets they were of the first set's kind, and slower than the third: a survivor took 1.3 to 1.45 cores. One or two survivors lost over 1.5 cores throughout.
Each run lasted 35 s, and counts from second 12. They are in their order. **Only the clients verified their receipts,** and no log was checked.

| seed | build | carried a second | refused | p50 / p99, s | worst second's p99 | longest gap, s |
|--:|---|--:|--:|--:|--:|--:|
| 1 | a2ceeff6 | 146,000 | 140,852 | 3.10 / 14.93 | 15.6 | 0.7 |
| 1 | 3799d59f | 150,000 | 0 | 1.25 / **2.73** | 5.7 | 1.6 |
| 2 | 3799d59f | **114,000** | 0 | 5.59 / **12.66** | 13.7 | 2.4 |
| 2 | a2ceeff6 | 152,000 | 117,397 | 2.58 / 9.10 | 10.7 | 0.7 |

In both of a2ceeff6's runs, the longest waits inside a validator were at hosts that lost over two cores. With the new build, such hosts had waits of under 1 s, and the design did what it is for.
Its bad run was back at 1.4 s by second 12, and then lost its footing. The longest wait, 3.4 s, was at host 73, which lost only 0.4 cores but waited for its disk for 0.6 of a core. Two rounds failed. That disk was already slow in the run before, and not in a2ceeff6's runs.
So the likely cause is a needed member's stalling disk, as in [the run that broke P6](where-the-time-goes.md#the-run-that-broke-p6) and in squall-2. We have not traced it. **Nor can we rule out that the new build provokes it,** since that disk was slow in just its two runs, and they now overwrite their segments. That pair should be run again first.
