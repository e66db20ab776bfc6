# What the fixes for the outside review cost together

We ran eaedd3b and 2f53d6f in turn, three times each, on a quiet machine with 32 vCPUs of an EPYC. 2f53d6f has the first fix for each bug, but not what reviewing those fixes added.

    tidewater-lab bench --validators 4 --rate 150000 --seconds 15 --wallets 100000 --dir /dev/shm/data
    tidewater-lab bench --validators 16 --rate 30000 --seconds 15 --wallets 100000 --dir /dev/shm/data

Every transfer was acked in every run, and every promise held. Each cell has the three runs in their order.

| | 4 validators, before | after | 16 validators, before | after |
|---|---|---|---|---|
| p50, ms | 87, 68, 77 | 66, 71, 69 | 78, 81, 81 | 77, 83, 79 |
| p99, ms | 150, 107, 116 | 97, 116, 101 | 107, 112, 113 | 108, 116, 110 |
| CPU for a transfer, µs | 22.5, 21.1, 20.7 | 21.0, 23.7, 19.8 | 55.9, 56.6, 56.0 | 56.3, 55.8, 56.0 |
| of that, the API's threads | 0.96, 0.87, 0.92 | 1.12, 1.31, 1.06 | 1.42, 1.44, 1.42 | 1.55, 1.56, 1.54 |
| peak memory, MB | 804, 879, 871 | 881, 832, 869 | 227, 224, 225 | 220, 221, 225 |

The only cost that stands out from the noise is in the API's threads, which take 9% to 22% more at the median. They now [copy](bugs/ports-1-pinned-buffers.md) and [meter](bugs/ports-4-uncharged-requests.md) each request.

**These runs cannot see most of the cost.** The data was in memory, so the extra syncs of [the mark](bugs/epochs-1-old-quorum-forks.md) were free. There was no distance, so neither the quorum's round trip
before [a read of the present](bugs/answers-2-old-state-as-present.md) nor the extra message delay after a dead leader shows. Nothing was run with 100 validators. Each bug's entry gives its own cost.

## The second set of fixes

We ran ac13dcf and 3ceebc6 in the same way. Between them lie the watermark, the scrub's rounds, the clients' shares of the CPU and the limit on new accounts, but not the fixes for ports-22 and ports-23.
Again every transfer was acked, and every promise held. The host was noisier than before, above all in the first pair of runs, so compare only within this table.

| | 4 validators, ac13dcf | 3ceebc6 | 16 validators, ac13dcf | 3ceebc6 |
|---|---|---|---|---|
| p50, ms | 83, 73, 75 | 78, 67, 69 | 130, 98, 84 | 125, 96, 90 |
| p99, ms | 141, 110, 126 | 122, 110, 105 | 192, 144, 119 | 192, 137, 128 |
| the API's threads, µs for a transfer | 1.2, 1.2, 1.2 | 1.2, 1.3, 1.1 | 1.8, 1.6, 1.6 | 1.9, 1.8, 1.7 |

No cost stands out from the noise, except perhaps another tenth in the API's threads with 16 validators. These runs have the same blind spots, and no old history to scrub.
The largest costs are elsewhere: [the scrub](bugs/limits-11-whole-on-unread-history.md) reads all history every 30 days, and the least `memory_mib` rose from 7,695 to 8,117 with 4 validators, and from 7,301 to 10,557 with 100.

## All fixes up to 41a0531

We ran eaedd3b and 41a0531 in the same way, on an EPYC. Every transfer was acked, and every promise held.

| | 4 validators, eaedd3b | 41a0531 | 16 validators, eaedd3b | 41a0531 |
|---|---|---|---|---|
| p50, ms | 95, 64, 74 | 61, 72, 72 | 77, 79, 86 | 78, 92, 83 |
| p99, ms | 171, 93, 118 | 89, 106, 112 | 107, 109, 121 | 108, 131, 117 |
| CPU for a transfer, µs | 23.2, 19.1, 21.7 | 20.6, 20.9, 21.3 | 55.8, 55.8, 55.4 | 56.3, 55.5, 55.8 |
| of that, the API's threads | 1.0, 0.8, 1.0 | 1.1, 1.2, 1.2 | 1.4, 1.4, 1.4 | 1.6, 1.6, 1.5 |
| peak memory, MB | 762, 875, 853 | 864, 833, 840 | 225, 225, 224 | 225, 229, 227 |
| the bound on memory, MB | 6,498 | 11,824 | 5,150 | 10,259 |

The API's threads take a seventh to a fifth more. The bound on memory has nearly doubled, because it now counts what it had left out. Nothing else stands out from the noise, and the blind spots are the same.

## All fixes up to 525f7c8c, on a busy host

We ran eaedd3b and 525f7c8c in the same way, on an EPYC. Every transfer was acked, and every promise held. But the host was busy: over a run of both benches, our 32 vCPUs together
waited for it 885, 393 and 100 seconds with eaedd3b, and 537, 554 and 182 with 525f7c8c. Each such run took 55 to 81 seconds.

| | 4 validators, eaedd3b | 525f7c8c | 16 validators, eaedd3b | 525f7c8c |
|---|---|---|---|---|
| p50, ms | 4,665, 152, 128 | 2,679, 1,964, 107 | 1,177, 762, 113 | 447, 251, 187 |
| p99, ms | 8,970, 270, 199 | 4,968, 5,100, 300 | 2,761, 1,583, 176 | 834, 686, 347 |
| CPU for a transfer, µs | 28.3, 22.8, 23.9 | 23.0, 23.0, 22.0 | 38.8, 35.7, 52.7 | 40.0, 43.5, 46.0 |
| peak memory, MB | 967, 729, 698 | 962, 901, 821 | 330, 311, 235 | 293, 276, 246 |
| the bound on memory, MB | 6,498 | 11,824 | 5,150 | 10,259 |

**These runs neither show a cost in speed nor rule one out.** The median run of 525f7c8c is much slower with 4 validators and faster with 16, but the p50 of eaedd3b alone, which was under 100 ms in the section before,
runs from 113 ms to 4.7 seconds. In latency, CPU and peak memory, each median of 525f7c8c lies within the range of eaedd3b. The bound on memory is the same as at 41a0531.
We did not record the API's threads, and the blind spots are the same. The comparison needs repeating on a quiet host.
