# One machine: a billion accounts hold, a hundred validators do not

Two targets need a machine to themselves. One validator with a billion accounts carries 150,000 transfers a second in 47 GiB, so that target is met.
A hundred validators on one machine were to carry 40,000 a second at a p99 of 1.5 s. **They carry 8,000 to 15,000, and one run broke P6.**

Each comparison had a virtual machine with 32 vCPUs of an AMD EPYC without AVX-512 IFMA, and 125 GiB. It ran nothing else, but its host had other tenants.
Old and new ran in turn, three times, each with its own lab and SDK. Cells list the runs in order. **All files were in memory,** and there were no network delays.

    cargo build --release -p tidewater -p tidewater-lab
    bench="target/release/tidewater-lab bench --dir /dev/shm --json report.json"

## A billion accounts

    one="--validators 1 --wallets 4000000 --rate 150000 --seconds 60 --with archive --validator-cpus 0-7 --cores-per-validator 8"
    $bench $one --aged 996000000
    $bench $one

The old build is 48063309, because 0ee91255 cannot hold so many. In all six runs with a billion, all 8,998,397 transfers were acked and checked, nothing was refused, and P1 to P7 held.

**The host disturbed the second round.** The vCPUs waited 243 s for it during the old build's runs and 170 s during the new build's, against 4 s at most in the other rounds.

| a billion accounts | 48063309 | 94aebc34 |
|---|---|---|
| p50, ms | 39.3; 45.2; 33.3 | 30.7; 45.2; 31.1 |
| p99, ms | 113.6; 525.3; 57.6 | 61.2; 204.0; 58.8 |
| the longest wait, ms | 176; 585; 83 | 104; 267; 104 |
| CPU for a transfer, µs | 38.7; 40.8; 33.3 | 35.6; 39.6; 35.8 |
| peak memory, MiB | 48,133; 48,172; 48,142 | 48,010; 48,096; 48,029 |
| files at their peak, MiB | 27,689; 27,830; 27,680 | 27,681; 27,828; 27,681 |
| founding, ageing and writing before the load, s | 301; 157; 169 | 125; 164; 124 |

| four million accounts | 48063309 | 94aebc34 |
|---|---|---|
| p50, ms | not run; cut off; 37.5 | 32.5; 91.9; 31.8 |
| p99, ms | not run; cut off; 66.5 | 59.3; 535.0; 67.2 |
| CPU for a transfer, µs | not run; cut off; 35.2 | 36.7; 38.9; 35.7 |
| peak memory, MiB | not run; cut off; 1,493 | 1,339; 1,407; 1,338 |
| p99 with a billion over this p99 | none; none; 0.87 | 1.03; 0.38; 0.88 |

We left out the first old run for lack of time. The second fell 669,000 transfers behind, and our limit of 120 s ended it during the check.

The target for the ratio is 1.1, and both quiet rounds meet it. The 0.38 measures only the host. Each further account costs 49 bytes of memory, against a target of 50.
The old build holds the billion too. The ranges of its waits and CPU overlap the new build's, so these runs show no gain there.

What the runs do not show:

- **A disk, or a restart.** The files' 27 GiB were in memory, beside the validator's 47.
- **The files of a real ledger.** `--aged` gives all accounts one balance, so untouched slices are one file. An account takes 22 bytes on disk here, where it would take 54.
- **A bound of 64 GiB.** The validator used 47 GiB, but the lab's setting allowed it 76,337 MiB. We did not try `--least-memory`.
- **More than a minute of load.**

## A hundred validators at 40,000 a second

    $bench --seed 71 --deadline-s 10 --validators 100 --rate 40000 --seconds 15 --wallets 100000

The target was set beside a figure of 2.7 s at 25,000 a second. We found no record of that run's conditions, so we took those of [the baseline](baseline.md), with 15 s of load in place of 20.
Each run offered 599,347 transfers. Fewer than half were acked, so there is no p50 or p99.

| | 0ee91255 | 94aebc34 |
|---|---|---|
| acked a second | 4,372; 7,416; 8,381 | 9,394; 15,023; 8,004 |
| acked | 99,885; 177,001; 176,095 | 168,751; 188,685; 209,105 |
| refused | 414,024; 365,685; 378,656 | 336,102; 213,090; 232,969 |
| unanswered | 85,438; 56,661; 44,596 | **94,494; 197,572; 157,273** |
| the longest gap between receipts, s | 3.39; 1.31; 3.51 | 2.50; **10.17**; 3.61 |
| the generator's lag at p99, s | 1.3; 0.3; 0.5 | **9.6; 9.0; 11.7** |
| cores a validator | 0.29; 0.29; 0.29 | 0.30; 0.26; 0.30 |
| a validator's CPU for each ack, µs | 70.4; 37.2; 38.1 | 39.0; 40.8; 36.5 |
| peak memory, MiB | 209; 224; 218 | 298; 330; 295 |

The validators alone take 26 to 30 of the 32 vCPUs. At 40,000 a second each could spend 8 µs on a transfer, if the clients cost nothing.
The new build's workers take 13 to 16 µs for each ack, and its control links 6.

**The second new run broke P6:** no receipt came for 10.17 s, from second 20.6. No other promise was broken, and the 100 logs agreed. We have not found the cause.
The new generator ran late by about a whole deadline, so its transfers may have expired on the way. That could explain both the gap and the unanswered transfers, but we have not tested it.
The next runs should use the default deadline of 50 s, and lower rates.

## Four validators at 150,000 a second

    $bench --seed 71 --deadline-s 10 --validators 4 --rate 150000 --seconds 15

All 2,250,255 transfers were acked in each run, and P1 to P7 held.

| | 0ee91255 | 94aebc34 |
|---|---|---|
| p50, ms | 94.9; 80.8; 79.4 | 48.8; 49.6; 49.0 |
| p99, ms | 157.4; 122.0; 122.6 | 73.5; 74.9; 73.3 |
| CPU for a transfer, µs | 24.0; 21.9; 22.5 | 23.4; 24.6; 25.4 |
| peak memory, MiB | 1,125; 1,180; 1,193 | 1,037; 1,027; 1,037 |

Waits fell by two fifths. The mean wait for a batch went from 15 ms to 1.5, and the time from there to a block from 41 ms to 21.
CPU did not fall: the median is 9% higher, and the ranges overlap. The new build also runs a signer and writes chunks.
