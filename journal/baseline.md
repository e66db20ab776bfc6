# The baseline, and later versions against it

**The baseline is c792eae**, the commit at which `tidewater-lab bench` had just begun to pass on
real processes. A leader proposes one block a round, and every validator checks every client
signature.

## How it was measured

One virtual machine: 32 threads (16 cores) of an AMD EPYC without AVX-512, where an Ed25519 check
costs about 30 µs, and 125 GiB. It ran nothing else, but its host had other tenants. Validators, load
generator and delay relays share it, over loopback, with data in memory. In a checkout of each
commit, with that commit's own lab and SDK:

    cargo build --release -p tidewater -p tidewater-lab
    target/release/tidewater-lab bench --dir /dev/shm --seconds 10 --deadline-s 15 \
        --validators N --rate R --wallets W [--wan networks/kelpline-wan.toml]

W is 100,000, but 10,000 at 200/s and 4,000,000 at 50,000/s and above. Old and new ran in turn, three
times each. Every run is shown, and **the promises held in all of them**. The runs
are short: latency and cores cover the 5 s after warm-up, so a p99 at 50/s rests on two or three
transfers, and a queue that grows slowly would not show. We kept these figures, not the full reports.

## At rates that the baseline carries

Every transfer was acked. Cores are those of the mean validator.

| validators, rate | commit | p50, ms | p99, ms | cores |
|---|---|---|---|---|
| 4, 200/s | baseline | 29.7 / 27.5 / 29.2 | 40.4 / 38.4 / 39.9 | 1.57 / 1.47 / 1.54 |
| | aad08bb | 28.9 / 29.1 / 28.2 | 39.3 / 40.3 / 38.5 | 1.26 / 1.32 / 1.37 |
| 16, 2,000/s | baseline | 778 / 1,250 / 477 | 1,378 / 1,872 / 801 | 1.97 / 1.96 / 1.96 |
| | 7852cde | 66 / 66 / 69 | 108 / 108 / 109 | 1.59 / 1.57 / 1.59 |
| 16, `--wan`, 1,000/s | baseline | 699 / 702 / 697 | 912 / 910 / 913 | 1.81 / 1.82 / 1.81 |
| | aad08bb | 507 / 508 / 507 | 592 / 592 / 594 | 1.23 / 1.25 / 1.25 |
| 100, 50/s | baseline | 940 / 376 / 390 | 2,421 / 946 / 919 | 0.32 / 0.32 / 0.32 |
| | 7852cde | 470 / 466 / 475 | 1,208 / 1,146 / 1,176 | 0.13 / 0.13 / 0.13 |

With 16 or 100 validators the baseline fills the machine even at these rates: it pays for batches
and blocks however little they hold ([pace.md](pace.md)).

The same transfer sent to everyone: a `--trace` of 1,000 transfers, each with `via` set to
`0;1;2;3`, on 4 validators. In all three runs of the baseline and of aad08bb, 1,000 were acked and
the log held exactly 1,000.

## At rates that overload it

CPU is the mean validator's time for each acked transfer. A dash is a rank that was never acked.

| validators, rate | commit | acked, % | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|---|---|
| 4, 200,000/s | baseline | all | 6,201 / 4,493 / 4,915 | 11,018 / 8,946 / 9,150 | 61 / 54 / 56 |
| | aad08bb | all | 152 / 179 / 149 | 230 / 254 / 223 | 31 / 31 / 31 |
| 16, 50,000/s | baseline | 90 / 93 / 93 | 10,707 / 9,765 / 9,658 | – | 126 / 122 / 121 |
| | aad08bb | all | 333 / 291 / 477 | 1,353 / 1,236 / 1,829 | 37 / 37 / 37 |
| 16, `--wan`, 20,000/s | baseline | all | 4,141 / 3,838 / 3,447 | 4,432 / 5,747 / 3,889 | 131 / 131 / 122 |
| | aad08bb | all | 555 / 563 / 543 | 656 / 663 / 628 | 84 / 80 / 83 |
| 100, 2,000/s | baseline | 54 / 61 / 61 | – | – | 914 / 805 / 811 |
| | 7852cde | all | 874 / 948 / 856 | 1,397 / 1,653 / 1,383 | 148 / 154 / 149 |
| | aad08bb, not in turn | all | 918 / 962 / 908 | 1,652 / 1,723 / 1,587 | 150 / 155 / 156 |

In the first baseline run at 200,000/s the generator itself was 1.5 s late at p99, and the host was
busier than in the others.

## What did not get better

- **A light load on 4 validators is no faster,** and misses the target of 25 ms at p50 on this
  machine. With the trace above it is slower: p50 27.6 / 28.1 / 27.9 ms against the baseline's
  24.5 / 24.0 / 24.4.
- **A light load on 100 is slower** than two of the three baseline runs, by about 90 ms at p50, for
  two fifths of the CPU. The whole command also takes 33 s instead of 20.
- **The targets for one 32-core machine are not shown here.** With 16 validators, p99 is over a
  second at a third of the target's rate. With 100, an eighth of it takes nearly nine tenths of
  the machine. We did not search for the highest rate in these runs.

## An earlier series of the baseline

The same commands on another machine of the same kind gave somewhat better figures, so compare
only runs made in turn. These are the ones that [pace.md](pace.md) uses.

| validators, rate | acked, % | p50, ms | p99, ms | cost |
|---|---|---|---|---|
| 4, 200/s | all | 25.4 / 26.1 / 26.4 | 35.1 / 35.5 / 36.3 | 1.42 / 1.43 / 1.45 cores |
| 4, 200,000/s | all | 4,403 / 3,885 / 3,162 | 7,754 / 7,369 / 6,472 | 52 / 50 / 48 µs |
| 16, 50,000/s | 96 / 95 / 99 | 9,036 / 9,421 / 8,446 | | 103 to 119 µs |
| 16, `--wan`, 20,000/s | all | 3,492 / 3,682 / 3,074 | 3,869 / 4,168 / 3,467 | 124 / 125 / 117 µs |
| 100, 2,000/s | 57 / 52 / 70 | | | |
