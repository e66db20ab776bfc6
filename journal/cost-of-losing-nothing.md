# What chunks, early archiving and the signer cost together

Release builds of 0ee91255 and 83d780dd ran in turn, three times each, on one EPYC of 32 vCPUs with nothing else on it. Every answer was checked, and no run is left out.

    tidewater-lab bench --validators N --rate R --seconds S --dir /dev/shm

| N, R, S | | 0ee91255 | 83d780dd |
|---|---|---|---|
| 4, 200, 8 | p50 ms | 24.6, 24.4, 26.6 | 25.2, 27.2, 28.1 |
| 4, 150,000, 25 | p50 ms | 68, 68, 85 | 83, 92, 85 |
| | p99 ms | 101, 108, 131 | 138, 150, 142 |
| | CPU, µs a transfer | 21.6, 22.2, 22.4 | 26.1, 26.4, 24.7 |
| | memory, MB | 1,310, 1,318, 1,245 | 1,505, 1,546, 1,542 |
| 16, 50,000, 15 | p50 ms | 111, 119, 143 | **342**, 183, 147 |
| | p99 ms | 186, 182, 223 | **1,277**, 362, 354 |
| | CPU, µs a transfer | 36.9, 36.4, 35.2 | 38.8, 36.5, 36.9 |

So it is slower. The 16 validators used 29 of the 32 cores before the change, so that row shows what a little more work does to a full machine. Its worst run carried only 46,500 a second.

## Each part by itself

These are the threads' own times, with four validators at 150,000 a second. We did not build the parts separately.

| thread | µs a transfer, before | after | what it does |
|---|--:|--:|---|
| `cutter` | | 1.0 | hashes and writes each byte a second time, as a chunk |
| `keeper` | 0.1 | 0.6 | reads that chunk back before it trims the write log |
| `archive`, `archive-io` | | 1.6 | verifies the chunk, and writes it a third time. The old build archived nothing in its first 64 GiB, so a longer run would have cost it something here too |
| `signer`, `signer-link`, `core` | 1.6 | 2.6 | every signature crosses a TLS link |

The disk was memory, and the signers ran inside the validators' processes. So neither three writes to a real disk nor a real round trip to a signer is in these figures.

## What to try

Hash a chunk once for all three uses. Let a chunk take its batches from the write log without a copy. Ending the BLS signature for each batch should remove most of the signer's part.
