# A review of the last savings of CPU, and of a longer p99

We read [the changes](four-microseconds.md) for wrong answers and lost data, and found none. We took two back, and traced the longer p99 to the disk. **It is not mended.**

## The longer p99

One comparison gave four validators a p99 of 131 to 177 ms, against 84 to 97 for 0ee91255. [Another](a-billion-on-one-machine.md) had the newer build ahead. The first was on one disk, and the second in memory.

So a4ad8b87 and 6cdec160 ran in turn on a quiet EPYC with 32 cores, no IFMA and one ext4 disk. 6cdec160 has the savings that we kept, switches for each row, and `scripts/trial-disk`, which runs this:

    tidewater-lab bench --validators 4 --rate 100000 --seconds 12 --wallets 200000 --dir FOLDER

Cuts come every 5 s. The first 5 s are left out of the p50 and p99.

| | p50, ms | p99, ms | p99 of the worst second at the first cut | µs a transfer |
|---|---|---|---|---|
| a4ad8b87 | 56, 57, 58 | 141, 128, 160 | 180, 146, 130 | 24.8, 24.7, 24.6 |
| 6cdec160 | 53, 57, 55 | 146, 133, 147 | 171, 170, 164 | 24.2, 24.0, 24.6 |
| in memory | 41, 44, 47 | 68, 62, 68 | 64, 67, 75 | 28.4, 25.9, 27.0 |
| no chunk is read back or archived | 53, 51, 53 | 110, 117, 102 | 78, 77, 99 | 25.3, 24.3, 25.0 |
| the archiver rests three times as long as it works | 62, 55, 58 | 121, 109, 108 | 122, 133, 129 | 25.6, 24.0, 24.4 |
| direct reads and the archive's writes take 256 KiB, not 4 MiB | 61, 57, 57 | 113, 138, 100 | 97, 87, 82 | 25.7, 24.7, 25.1 |

**The savings are not the cause,** since a4ad8b87 has the same tail. Nor is the deadline, which was 50 s in memory too. Each second's p99 in the first run of 6cdec160 was:

    72 74 74 73 171 156 68 67 134 166 103 64

At a cut, each validator reads its new chunk back, reads it again, writes it to the archive, and reads that. The four do so at once, which is about 4 GB, and their syncs queue behind it.
The mean times to order and to commit are 27 and 17 ms with that work, 24 and 13 without it, and 20 and 9 in memory. The other stages hardly change.

One slow second, of 123 to 140 ms, is left without that work. It comes before the second cut. We did not trace it.

Neither remedy brings the p99 back under 100 ms, so we kept neither. Resting lets one file go at a quarter of its speed. Short requests cost `dd` 8 to 28% of its rate of writing here, and up to 18% of reading.
A distant disk would lose more, and a seal waits for the reading back. They are the better remedy, but need a run on hosts at 300,000 a second first.

## Taken back

The shorter chain in SHA-256 hid a mask from the compiler, and the guessed row had a second way to compare keys. Both gains were within the noise.

## Kept

The log's writes of 4 MiB had not been measured. With groups of 39 MB, in a test build on a busy machine, a byte took 0.34, 0.46 and 0.31 ns of CPU in parts, against 0.50, 0.56 and 0.58 whole.
Peak memory was 49 MB against 97. At 11 MB the times overlap.

We did not compare three preparing threads with one.

## What held

| attack | how |
|---|---|
| The verifier's notes and signs | A new test compares sums with curve25519-dalek's, on IFMA and AVX2: every count to 70, crowded digits, and tiny or unreduced y with either sign. The verdicts still agree with ed25519-consensus |
| A kill, a power loss or a full disk between the parts of a write | New tests in `large_groups.rs`. They fail if a later part claims to follow a sync, and if the earlier parts are not cut off |
| The layout of `Packed` | A new test puts each bit where the old fields had it |
| Removal from a shard | By reading. A row moves only to a line between its home and its old place, and no row's number is in a shard twice |
| Stale bytes in a frame | By reading. A spare vector is empty, a read is limited to the frame's size, and a short frame is dropped |
| The preparing threads | By reading. A place and a block are taken under one lock. Each wait ends when the mailbox closes or the other side goes. Two that want one batch do not race, since the second reads it from the store |
