# Cheaper passes over a byte of history, but no fewer

## The problem

[On 100 hosts](version-3-on-hosts.md) history took 1.4 µs a transfer, against 0.2 in 0ee91255. Each byte is written to the log, a chunk and the archive. It is read before the seal, as the archive's source, and from the archive.
Once the local room is full, a fourth read comes before its deletion. No run below lasted that long.

**We also blamed the disk for the kernel's virtio workers, and that was wrong.** Their symbols show the hosts' network tunnel (`virtio_transport_rx_work`). The disk's own workers took 0.1 µs.

## The roofline

Direct I/O on a virtio disk, in ns of the calling thread for 500 bytes, two runs each:

| pages | request | append and sync | overwrite and sync | read |
|---|--:|--:|--:|--:|
| 4 kB | 768 kB | 248 / 127 | 191 / 75 | 89 / 72 |
| 4 kB | 4 MiB | 100 / 70 | 85 / 62 | 63 / 61 |
| 2 MiB | 768 kB | 191 / 164 | 64 / 88 | 26 / 37 |
| 2 MiB | 4 MiB | 30 / 44 | 18 / 31 | 8 / 15 |

Pages hash at 7.6 GB/s, or 70 ns a transfer, and we reckon 40 for a copy. Chunk and archive need one copy, two writes and two reads, and with them three hashes: about 350 ns.

## What each change gains

One validator with 4 million accounts, at 80,000 a second for 65 s, on four cores that it shared with its generator. Builds used the same disk. Every answer was checked. In ns a transfer, by thread:

| build, each with those above it | runs | log | chunker | archive | cutter | keeper |
|---|--:|--:|--:|--:|--:|--:|
| 48063309 | 4 | 763 to 830 | 491 to 555 | 430 to 505 | 306 to 365 | 78 to 82 |
| 1, in a run of 30 s, which archives a seventh less | 1 | 818 | 394 | 291 | 270 | 81 |
| 2 and 3 | 2 | 713, 769 | 297, 308 | 293, 298 | 178, 180 | 68 |
| 4, which is a665ef0b | 4 | 696 to 760 | 312 to 349 | 131 to 146 | 164 to 173 | 69 to 72 |

1. **Buffers lie in huge pages, a write has 3 MiB, and the archive takes the buffer that was read.** A folder is synced once for each object. We did not time these apart.
2. **The ends of a batch's groups are noted while its lines are encoded.** The chunker had decoded every line to find them.
3. **All files of a checkpoint use one buffer.** With 1, the cutter's page faults fell from 45 to 10 for a thousand transfers.
4. **The reading before the seal leaves an XXH3 checksum of each 4 MiB,** and the archiver compares both of its reads with those. The checks before a trim or a deletion still hash every page.

So history takes 0.72 µs in place of 1.4. Chunk and archive take 0.47, against their roofline of 0.35. The log hardly changed: a third of it prepares instructions, and about as much is the fixed cost of its syncs.

## The burst at a cut

Another process appended 16 kB and synced, every 10 ms. While a cut was being read, its median was 2.4 to 3.1 ms before, and is 1.7 to 2.8 now, against 1.5 at other times. That stretch is half as long now.
A millisecond did not seem worth a rule for pacing, and a slower disk may say otherwise.

**The clients' p99 proves nothing either way.** In the runs of 65 s it was 108 / 140 / 262 / 217 ms before, and 379 / 295 / 119 / 656 / 1,188 / 184 / 122 after. In three pairs of 30 s it was 439 / 153 / 158 and 163 / 116 / 133.
In the two worst runs the other process stalled too, between cuts. Each stall that we traced in later runs came with 140 to 200 MB of writes, far more than the validator makes in that time.

## What we left out

| idea | would save | why not |
|---|---|---|
| Prefetch pages before hashing them. | nothing: five ways gave 6.3 to 7.6 GB/s | Even from the cache it is 8.6. |
| Do not read the archive's copy until the local one goes. | a read; about 50 ns | A wipe after a stop relies on that copy, and a stop cannot read 64 GiB. |
| Link the chunk into an archive on the same disk. | a write and two reads; 140 ns | One bad sector, or a tool that overwrites the data folder, would take both. |
| Let a local chunk point into the log's segments. | a write; about 40 ns | The copy and the hash stay, since the log has another order. Every read would be scattered. |
| Overwrite old segments in place of appending. | about 70 ns | A start would have to tell stale bytes from damage. |

Only the first was tried. The disk still moves 1,600 bytes in and 1,700 out for each transfer, so at 300,000 a second the archive should have a device of its own.
