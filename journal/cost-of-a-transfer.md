# What each transfer costs after its signature

## The problem

On real hosts a block took 29 ms from its commit to its results, on every receipt's path, and more
wherever CPU was short. A profile of one validator showed why: after the commit every transfer was
fetched from memory again and hashed (0.5 µs), applied (0.6), and hashed into the results tree (0.3).
It also showed each batch being copied three times on its way to the disk.

## What changed

- **Ids are hashed when a batch is stored** (0328772), which is several round trips before its commit.
  What execution needs is kept, 112 bytes a transfer, within a quarter of the batch cache's size. That
  moves the work to the log's thread and saves none. It costs a batch 0.1 ms before its share leaves,
  and a batch that is never executed is hashed for nothing.
- **Results trees are hashed sixteen nodes at a time** where there is AVX-512, by a library that we
  already had: 195 ns a transfer became 92.
- **One copy to the disk** (b8dd091): the log lays records out in aligned memory. Only disks that
  take direct writes gain from the second half of that, and the runs below used none.
- **The seen ids' cache misses overlap**, and keys are hashed as numbers (650d75f). In the ledger's
  `throughput` example, old and new side by side, applying took 642, 497 and 501 ns against 385, 428
  and 391. The hashing alone had shown no gain.

## Measured

782d5b3, and the same with only these changes and [the batch verifier](batch-verifier.md), in turn on a
32-vCPU Xeon with IFMA. Microseconds a transfer, for a mean validator.

    tidewater-lab bench --validators 7 --rate 120000 --seconds 10 --dir /dev/shm

| | before | after |
|---|---|---|
| checking batches | 4.84, 4.86, 4.92 | 3.63, 3.93, 3.66 |
| preparing and executing | 1.64, 1.68, 1.67 | 0.86, 0.94, 0.90 |
| the log | 0.75, 0.70, 0.67 | 1.18, 1.19, 1.19 |
| the core and the control lane | 3.89, 3.84, 3.82 | 4.23, 4.19, 4.25 |
| all threads | 28.3, 29.0, 29.3 | 27.6, 28.0, 28.1 |
| commit to results, ms | 2.3, 2.6, 2.6 | 1.2, 1.6, 1.4 |
| p99, ms | 60, 68, 71 | 54, 54, 63 |

With cores to spare these validators made 165 blocks a second, and over half of their CPU went to
votes and certificates, so the total hardly moves. We do not know why the core and the control lane
rose. With cores short, [the pace](pace.md) slows, and the transfers are most of the cost:

    taskset -c 0-7 tidewater-lab bench --validators 4 --rate 180000 --seconds 10 --dir /dev/shm

| | before | after |
|---|---|---|
| all threads | 11.5, 11.6 | 8.4, 8.3, 8.6 |
| commit to results, ms | 49, 48 | 24, 24, 33 |
| p99, ms | 6,570, 6,947 | 1,581, 1,423, 2,437 |

A third run of the old code gave no report within the 32 s that we allowed it.

## What lost

**Our own SHA-256 for sixteen messages of uneven length** (0328772, removed in 2609490), since the
library takes only equal ones. We expected it to halve the cost of an id. It took 296 ns against 368
with the processor's SHA instructions, and on tree nodes it was slower than the library. That was not
worth 200 more lines of our own cryptography.

**Leaving out of a batch what its transfers repeat** (network, currency, the high bytes of deadline
and amount) would save about 6% of the bytes on the wire and the disk. It would bring back a copy, and change
the format that auditors read, while CPU was the nearer limit on real hosts. Not built.

**The allocator.** Clearing fresh pages was about 7% of one profile, but that was taken while the
process was still growing. Once it had stopped, it was under 1%.

Snapshots and the id index (0.2 µs) and the API (0.2 µs at the target) were left as they were.
