# Fewer passes over a byte, and upkeep that yields

## The problem

On 100 hosts at 150,000 transfers a second (75 MB/s), each validator wrote 247 MB/s and read 248, on the disk that syncs its votes. Chunks, cuts and the archive took 0.27 of a robbed host's 1.22 cores, and no quorum needs them.
[An earlier round](passes-over-a-byte.md) had made each pass cheaper, and removed none. The roofline is one write of each byte, one more for an archive on the same disk, no read, and one hash.

| pass, before | why it was there |
|---|---|
| write the log | a batch is synced before it is signed |
| hash and write the chunk | history that is the same everywhere |
| read and hash the chunk, before the seal | W12: no copy goes before another was read |
| read it again, and write the archive | A1 |
| read the archive's copy | no promise; A2 reads it again |
| read and hash that copy, before the local one goes | A2; only once 64 GiB are local |
| read each file of state twice | the cutter's read, and trimming's a moment later |

## What each change gains

One validator at 150,000 a second for 27 s, on a quiet EPYC with a virtio disk. Old and new ran in turn, three times, with every answer checked. A change's gain is taken from the thread that it touches.

    scripts/bench/bench-disk target/release --validators 1 --rate 150000 --seconds 27

| for a transfer | beffdd35 | after 1 to 4 | with 5 and 6 too |
|---|---|---|---|
| bytes read | 1,639 / 1,641 / 1,717 | 671 / 662 / 640 | 682 / 680 / 596 |
| bytes written | 1,641 / 1,652 / 1,709 | 1,705 / 1,700 / 1,678 | 1,116 / 1,120 / 1,115 |
| chunker, ns (1, 3) | 791 / 743 / 675 | 476 / 376 / 387 | 425 / 389 / 382 |
| archive, ns (1, 2) | 212 / 197 / 192 | 439 / 327 / 314 | 421 / 371 / 327 |
| keeper, ns (4) | 115 / 115 / 102 | 90 / 77 / 77 | 86 / 85 / 79 |
| all of history, ns | 1,428 / 1,332 / 1,235 | 1,301 / 1,019 / 1,025 | 1,190 / 1,087 / 1,030 |
| page faults for 1,000 (6) | 102 / 92 / 95 | 89 / 91 / 88 | 33 / 38 / 37 |
| clients' p99, ms | 136 / 75 / 70 | 103 / 66 / 68 | 89 / 98 / 72 |

1. **The archiver's read is the only one of a new chunk.** Before the seal, a sample must do. Trimming waits for the archiver, and the checkpoint before an unread chunk stays, so a bad write is still mended without peers. It saves 500 bytes. The second hash has only moved to the archiver.
2. **The archive's new copy is sampled.** A2 and the scrub read it in full. It saves 500 bytes, and the XXH3 sums that compared the reads. What it gives up: a single page that the archive takes wrongly is found later, and a stop does not find it. **We took this back** after [a review](breaking-the-lagging-member.md): a clean stop tells the operator that he may wipe. So the figures here, and those from hosts, lack one read and one hash of each byte.
3. **Signposts no longer decode each line** to learn its outcome. That was about 200 ns by the profile; we did not time it alone.
4. **Trimming trusts the cutter's read of new state.** It saves 67 bytes.
5. **A chunk without local room gets a hard link** in an archive on the same disk, and no copy. It saves 510 bytes of writing, and the read before the deletion was then the only one. [We took that back too](bugs/listing-1-a-listing-vouched-for-an-unread-copy.md): a link is now also read when it is made.
6. **The allocator keeps freed memory for 10 s.** It gave back after 1 s what each cut, 3.3 s later, needs again. That showed nothing here, and much on the hosts.

The p99 of a lone validator shows no gain. On 31 hosts with a third down and one survivor at half of its CPU, one run of 30 s each:

| | before | 1 to 4, paced | and 6 | 1 to 5, paced |
|---|---|---|---|---|
| a healthy host reads and writes, MB/s | 232, 220 | 88, 243 | | 87, 172 |
| the slow host's chunker, cutter and archive, cores | 0.18 | 0.12 | | 0.12 |
| its executor's mean wait, ms | 172 | 159 | **36** | |
| carried a second | 135,000 | 149,000 | 147,000 | 153,000 |

Other tenants took less in the later runs, so the last row is partly luck. With 6, clearing pages fell from 3.3% of the slow host's samples to 0.25%, and the mean host from 1.25 cores to 1.18. Peak memory was the same there, and 100 MB more here.
The code may not use `unsafe`, so the validator sets the allocator's variable by starting itself again.

## Yielding

[The pause of 10 ms](spreading-a-cut.md) was the same on every machine, and ended just when a member was late. Niceness keeps work off neither a disk nor stolen cores, and a starved thread can hold a lock that execution needs.
Now one formula paces the chunker and the archiver: a low rate, divided by the unused share of a limit, and at least 250 MB/s while syncs are quick. It has no modes, so lasting strain ends in a steady rate and no burst. The cutter rests seven times as long as each step has computed.
Execution may run four cuts ahead of the chunks, where it was one.

With every sync slowed by 35 ms for 100 s, at 70,000 a second, one chunk of 14 was archived meanwhile, and the rest within 25 s afterwards. That run was on a crowded machine, which lost 11 cores to other tenants during the catching up.
Its p99 was 10 s, and we could not tell the two causes apart. Its data was in memory, where each copy needs fresh pages. A second run, on a disk at 50,000 a second with 55 s of slow syncs, caught up without a mark: its worst second was under the strain.
After both, we stopped a backlog from raising the calm rate too. **We have no run on a disk of limited bandwidth,** and none that shows what pacing gains alone.

The limits are 5 s for chunks and 4 GiB for the archive. So in a long outage a slow member pays in full again after a minute. Chunks could wait longer only with their outcomes on the disk, and a longer backlog of copies would outlast a stop.

## What we left out

| idea | would save | why not |
|---|---|---|
| A chunk that is an index over the log. | 510 bytes written, about 40 ns | Each log has its own order, so the hash and the archive's copy stay. That copy would take 4,000 scattered reads. The log would no longer be a second copy, and backups of chunks would need their segments. We did not build it. |
| The archive's copy from memory. | 510 bytes read | It holds 270 to 540 MB, and W12 still wants one read. Under strain the copy waits anyway. |
| Hard links by default. | 510 bytes written | One bad sector, or `shred` on the data folder, would take both names. For a small network the second copy lasts for years. |
| XXH3 sums at the write, in place of the second hash. | 130 ns here | By the hosts' profile, two such passes cost about as much as one of BLAKE3. |
| Smaller checkpoints. | under 55 bytes | That is 3% of the writes, and their bytes are part of the protocol. |

So we are at three writes, or two with links, 2.2 reads and three hashes, now that step 2 is taken back. Once the local room is full, copies take one more read and hash.

## Wrong guesses

- We expected the removed passes to halve the cost of history. It fell by a fifth, since the read that is left hashes cold memory.
- We took the executor's wait around a cut for contention with the read-back and the cutter. Removing and spreading those changed little. It was page faults.
- The first pace learned its backlog only when a thread claimed a task. With all six threads in slow copies, it would have missed a disk that fills.
- Trimming remembered three checkpoints, so behind a late archiver the log grew to twice the backlog.
