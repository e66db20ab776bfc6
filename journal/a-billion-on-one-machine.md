# One machine: a billion accounts hold, a hundred validators do not

Two targets need a machine to themselves. One validator with a billion accounts carries 150,000 transfers a second in 47 GiB, so that target is met.
A hundred validators on one machine were to carry 40,000 a second at a p99 of 1.5 s. **They carry 8,000 to 15,000, and one run broke P6.**

Each comparison had a virtual machine with 32 vCPUs of an AMD EPYC without AVX-512 IFMA, and 125 GiB. It ran nothing else, but its host had other tenants.
Old and new ran in turn, three times, each with its own lab and SDK. Cells list the runs in order. **All files were in memory,** except for the restarts, and there were no network delays.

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
- **A bound of 64 GiB.** The validator used 47 GiB, but the lab's setting allowed it 76,337 MiB. [A lower setting is accepted](#the-least-memory-for-a-billion).
- **More than a minute of load.**

## A start after a power loss

The targets are a first receipt within 10 s at 100 million accounts, and 15 s at 250 million. [Earlier runs](loading-and-joining.md) shared their cores and disk with builds, took 3 to 9 s, and stopped at 100 million.
**With a disk to itself, 52f5ae93 meets both.** These runs had the same kind of machine, with their files on its virtual disk, under ext4.

    printf '[[fault]]\nat_s = 15\nfor_s = 3\nkind = "power-loss"\nwho = "all"\n' > power.toml
    restart="taskset -c 8-31 target/release/tidewater-lab bench --validators 1 --validator-cpus 0-3 \
        --wallets 4000000 --rate 50000 --faults power.toml --dir run --keep --json report.json"
    $restart --aged 96000000 --seconds 26
    $restart --aged 246000000 --seconds 32

The time to the first receipt is the report's `longest_ack_gap_s`, which counts from the end of the fault. Bytes and CPU come from the new process's files in `/proc`, read every 20 ms and matched with its log.
After each run, eight `dd iflag=direct bs=8M` read the data folder's files of over 1 MB, for the disk's speed. The old build is a4ad8b87, because 0ee91255 has no `--aged`.

**How cold it was.** While the validator was dead, a script synced every file of the run and dropped its pages with `POSIX_FADV_DONTNEED`. `fincore` then found 4 or 8 kB cached in all. State is also read past the page cache.
The program and the file system's metadata stayed cached. **We could neither see nor empty the host's cache,** which may have served both the validator and `dd`.

In all twelve runs every transfer was acked and checked (1,299,129 or 1,598,493), and P1 to P7 held. The vCPUs waited under 2 s for the host in each.

| 100 million accounts, in a data folder of 2.9 GB | a4ad8b87 | 52f5ae93 |
|---|---|---|
| **to the first receipt, s** | 4.11; 3.74; 3.67 | **4.23; 4.02; 4.19** |
| to `started` in the log, s | 3.26; 2.81; 2.87 | 3.10; 3.12; 3.14 |
| read by then, GB | 4.81; 4.74; 4.68 | 4.73; 4.81; 4.74 |
| CPU by then, s | 9.9; 8.3; 8.8 | 9.3; 9.2; 9.6 |
| read until ready, GB | 5.94; 5.93; 5.85 | 6.14; 5.90; 5.92 |
| the disk, GB/s | 1.85; 2.17; 1.95 | 1.96; 1.98; 1.99 |

| 250 million accounts, in 6.3 GB | a4ad8b87 | 52f5ae93 |
|---|---|---|
| **to the first receipt, s** | 7.20; 8.00; 7.33 | **8.41; 8.29; 6.77** |
| to `started` in the log, s | 6.57; 7.44; 6.70 | 7.72; 7.56; 6.08 |
| read by then, GB | 11.08; 11.03; 11.16 | 11.08; 11.03; 11.08 |
| CPU by then, s | 21.8; 25.6; 22.6 | 26.3; 25.7; 20.3 |
| read until ready, GB | 12.24; 12.10; 12.16 | 12.24; 12.17; 12.30 |
| the disk, GB/s | 1.85; 1.84; 1.86 | 1.88; 1.90; 2.22 |

The new build's medians are 12% and 13% longer. The ranges overlap, so three runs do not tell whether that is real.

**A real ledger would take about 5 s and 10.5 s.** That is computed. An aged ledger stores 22 bytes an account, but a start reads 42, since it reads the one file of untouched slices again for each slice.
At 54 bytes it would read 1.2 and 3 GB more, which take 0.9 and 2.1 s at 1.4 GB/s. The host may well have cached that one file. At 1.1 GB/s throughout, the rate of the slowest run's first seconds, the times would be 6 and 13 s.
A disk under about 0.7 GB/s would miss the first target, and one under about 1 GB/s the second.

**The aim for larger ledgers, 80% of the disk's speed, is narrowly missed at these sizes,** and no larger one was restarted. Until `started`, the new build read at 78, 78 and 76% of it with 100 million, and at 76, 77 and 82% with 250 million.
There it kept 3.3 to 3.4 of its four cores busy, nine tenths of that outside the kernel, and each run's time follows its CPU time. [The earlier profile](loading-and-joining.md) gave the largest share to filling the index. We did not try more cores.

## The least memory for a billion

    target/release/tidewater-lab prepare --dir run --shard 0/1 --hosts 127.0.0.1 --validators 1 \
        --aged 996000000 --least-memory --cores-per-validator 8

That writes the least `memory_mib` that covers the whole worst case. A validator also starts if it lacks room only for claims on references.
We computed that lower setting from the code, and tried `tidewater node` of 52f5ae93 with it. Each time it opened its data folder, and refused 1 MiB less.
These starts had room for a billion accounts, but had not opened them, and carried no load.

| rate cap (`--author-rate-mb`) | least that starts, MiB | least that covers the worst case, MiB |
|---|--:|--:|
| 890, the default for one validator | 64,022 | **72,659** |
| 400 | 58,070 | 61,952 |
| 200 | 55,523 | 57,464 |

So 64 GiB, or 65,536 MiB, is accepted with the default cap, but is a full bound only with a lower one. The default sets aside ids and claims for 2.2 million transfers a second, where 150,000 need 75 MB/s.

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
