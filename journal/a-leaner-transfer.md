# A leaner transfer: parsed once, hashed side by side, in reused memory

## The problem

A profile of 0ee91255 on a Xeon gave 5.4 µs a transfer at a validator that only receives. Chunks and early archiving then
[added 3.1](cost-of-losing-nothing.md). Micro-benchmarks put the roofline at 1.45, without chunks:

| ns a transfer | then | roofline |
|---|--:|--:|
| Ed25519, on 40% of the batches | 1,800 | 710 |
| execution and checkpoints | 1,330 | 140 |
| ids, trees, BLAKE3 and checksums | 815 | 340 |
| parsing, copies, the allocator and page faults | 790 | 50 |
| sockets, TLS and the write | 685 | 210 |

A chunk adds a copy and five hashes at 60 each: when it is written, two read-backs, and before and after it is archived.

## What each change gains by itself

All figures are from an EPYC (Zen 5) that other work kept busy. The steps are those of `cargo run --release -p tidewater-protocol --example costs`,
in a batch of 120 with the lab's uneven memos. Each is the best of 30, in three runs, in ns a transfer.

| step | before | after |
|---|---|---|
| decode, with BLAKE3 (in place; all in the cache) | 97, 105, 109 | 88, 93, 96 |
| name (side by side) | 256, 283, 288 | 116, 136, 147 |
| check signatures (hints) | 2,672, 3,085, 3,370 | 2,106, 2,526, 2,714 |
| make hints, at the author | | 655, 707, 730 |

- **Ids.** Sixteen lanes, each of which takes the next message as soon as it has ended one. They are hashed by the pool that checks batches, and kept in the batch.
  The author hashes an id once, at its API. Trees and the ledger's wallet hashes use the same kernel.
- **Parsing.** A batch remembers where its transfers end, and lends them without counting references. A push stays in the frame that it came in.
- **Hints.** The author sends each checker the x of every key and R. The checker tests that the point is on the curve, and takes the sign from the
  signed encoding, so a hint cannot change a verdict. A false one costs it only the roots that it would have taken anyway.
  The price is 13% more bytes to 40% of the peers, and the making, on the author's core thread. So they go only to six checkers or more.
  We meant to keep the roots that admission finds, but it checks in groups too small for our verifier.
- **Pages.** A page is four of BLAKE3's kilobytes, so it filled four lanes of sixteen: 208 ns for 500 bytes, against 58 for a long input. Now each lane has a page, and `perf` finds 76.
  That uses a part of the library which it does not promise to keep, so its version is pinned.
- **Buffers.** A third of the cutter's and the archive's time was page faults. Each 4 MiB read was zeroed twice and copied, in memory that the
  allocator had just given back. Now the kernel reads into, and writes from, aligned buffers that are used again. A folder archive is written past the page cache.

Whole threads, by `perf`, in ns a transfer. a697ce8b and the changes ran in turn, and every answer was checked. The second build also has the new
scheduler and rows, which hardly touch these threads. Four validators shared four busy cores, so wake-ups and cache misses swell every figure.

    tidewater-lab bench --validators 4 --rate 24000 --seconds 32 --wallets 1000000 --hot-spot 0:1 --via --dir /dev/shm \
        --batch-interval-ms 10 --block-interval-ms 80 --cut-interval-ms 4000 --author-rate-mb 200 --cores-per-validator 4

| thread, at the three other validators | before | after |
|---|---|---|
| `cutter`, with its checkpoints | 2,645, 2,287, 2,164 | 1,245, 1,199, 1,299 |
| `keeper` | 827, 787, 794 | 388, 340, 395 |
| `archive` and `archive-io` | 2,702, 2,410, 1,873 | 983, 951, 1,123 |
| `log` | 1,835, 1,538, 1,507 | 1,486, 1,369, 1,543 |
| `link-batches` | 2,101, 1,970, 1,959 | 1,911, 1,831, 1,957 |

So history costs less than half of what it did. The last two rows hardly moved. The log lost the ids' 320 ns and gained the wallets' hashes.
Both are mostly wake-ups and system calls at this load.

## What lost

Ids in batches of 40, 120 and 850, in ns each, one run:

| | 40 | 120 | 850 |
|---|--:|--:|--:|
| the processor's SHA instructions, one by one | 278 | 281 | 286 |
| `tape-sha256` 0.2.2, sorted by length, with our overflow checks on | 418 | 387 | 337 |
| the same, on four streams of SHA instructions | 311 | 317 | 324 |
| [our kernel of 0328772](cost-of-a-transfer.md), in sorted groups of sixteen | 288 | 181 | 152 |
| **that kernel, with lanes that refill** | 168 | 131 | 136 |

We had dropped that kernel once, for a gain of a fifth on a Xeon. Much of the loss was lanes that waited for the longest of their group.
The new one has not been measured on a Xeon. Commonware's takes only equal lengths.

- **The payload's BLAKE3 as the log's checksum.** Not built. xxh3 took under 35 ns, and every start would have to scan the log with the slower hash.
- **One read-back of a chunk in place of two.** Not built. One guards the seal and the other the trimming, which may come much later.
- **Frames that go to the disk without a copy.** Not built. Direct writes would pad each batch to 4 KiB, which is 3% more disk for one copy.

## What is left

The roofline is not reached. By the steps above, a receiver of 100 spends about 1.0 µs on signatures, and 0.3 on decoding, fields and ids.
History adds five hashes and, on a disk that takes direct writes, two copies. No run here shows the sum at 100 validators, or a million a second.

- **Small batches are now the largest cost.** With hints a signature takes 2.4 µs among 120 and 1.5 among 850. Letting checks gather for 6 ms
  would save about 0.04 core at 150,000 a second, and add that wait to every transfer.
- **The batch lane is the nearest single thread to its limit.** rustls copies each record twice and allocates for it, about 300 ns a transfer here.
  Its unbuffered interface would spare some of that, and a second thread would double the limit.
