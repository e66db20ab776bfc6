# Syncs come first

## The problem

At 150,000 transfers a second (75 MB/s), a validator's disk moved 320 to 450 MB/s. With a third down every batch and vote waits for each survivor's sync, and [one host's disk stopped everybody](where-the-time-goes.md).
[An earlier round](fewer-passes.md) let the archiver wait while syncs are slow, but only for 4 GiB. After a minute a weak disk had to carry everything again.

## Where the bytes and cycles went

One validator of 561f8746 with 4 million accounts, at 100,000 a second, with its archive on the same disk. For each transfer of 500 bytes, by `scripts/bench/bench-disk`, and by a profile of the same threads:

| thread | read | written | ns | of which |
|---|--:|--:|--:|---|
| log | | 505 | 445 to 510 | instructions and ids 210, the copy 75, XXH3 30; most of the rest is the kernel's |
| votes | | 1 | 35 | the kernel |
| results | | | 100 to 120 | SHA-256 of the results' trees |
| chunker | 9 | 523 | 330 | BLAKE3 120, the copy 100, movements 70 |
| cutter | 63 | 62 | 170 | reading rows 60, sorting 20, BLAKE3 twice 25 |
| archive | 1,077 | 586 | 330 | BLAKE3 twice 240 |
| signposts | | in the row above | 97 | sorting 55, encoding 30 |
| keeper | 1 | | 25 | |
| all | 1,150 | 1,680 | 1,530 to 1,620 | |

That is 5.7 passes. A run of under a minute misses three more costs:

- Once 64 GiB are local, after 14 minutes at the target, each chunk is read and hashed once more before it goes: 6.7 passes.
- The scrub reads 16 MB/s from the second minute on. A review, every ten minutes, read the whole write log in requests of 64 MiB, and up to 768 MiB more, without a pause.
- Signposts are merged after 20, 400 and 8,000 cuts.

The roofline is the log, one chunk, one read to check it, and one hash: 3.1 passes, or 3.4 with checkpoints.

Then we traced every call to the disk. Three things stood in front of a sync, and none of them was bytes:

1. **Every sync was a commit of the file system's journal,** since the file had grown. There were 93 a second, and each needs a kernel thread to get a core.
2. **The keeper took the log's lock ten times a second, at niceness 10,** and up to once a second it synced under it, for up to 90 ms. Batches waited meanwhile. Nobody had looked there, because that thread uses no CPU.
3. **History asked for 3 to 8 MiB at a time,** and a sync is two or three requests in a row, each of which queues anew.

## What each change gains

The machine was shared with builds, and had 60 to 100 runnable threads on 32 cores. So each gain is taken from the thread or the counter that the change touches, in one run each. The *thin disk* is a library that we preloaded:
one queue of 300 MB/s for all direct reads, writes and syncs of the process.

| | change | before | after |
|---|---|---|---|
| 1 | **New segments overwrite trimmed ones.** On ext4 with a journal, a sync of the log, p50 / p99 in ms | 9.5 / 30 | 4.6 / 20 |
| | the journal's commits a second | 93 | 40 |
| 2 | **So do files of votes.** A vote's sync there | 9.5 / 25 | 3.4 / 14 |
| | the journal's commits a second | 40 | 4 |
| 3 | **The keeper leaves syncs to a busy writer,** and has niceness 3. Its syncs a second | 0.5 to 1.0 | only to copy a batch that trimming keeps |
| 4 | **History moves 1 MiB at a time.** With 3, on the thin disk, the p99 of the log's and the votes' syncs in ms | 58, 88 | 41, 49 |
| 5 | **The archiver compares XXH3 sums,** which the chunker takes along with the hashes. Archive and chunker, ns | 659 | 610 |
| 6 | **A link is read once,** and not again before its local name goes. With 5 and without local room: bytes read, and the archive's ns | 1,114, 293 | 607, 132 |
| 7 | **From 1 GiB of backlog on, chunks are moved and not copied.** Passes that a weak disk must carry, by count | 5.7 to 6.7 | 3.4 |
| 8 | **Signposts are sorted and merged by digits.** A cut's sort and each of the three merges, alone, in ns a transfer | 63, 85 | 45, 38 |
| 9 | Reviews, the scrub and trimming rest while syncs are slow. | no gain seen for the scrub; the others were not measured | |

The runs on ext4 used a loop device, at 35,000 to 60,000 a second.

## The sum

561f8746 and the same with all of these but 2, and with the lists that end closed segments, in turn on a quiet EPYC. One validator at 150,000 a second: 25 s on the real disk, and 72 s on the thin one. Every answer was checked.

| | before | after |
|---|---|---|
| real disk: log, votes, chunks, cuts, keeper, archive and signposts, ns | 1,680 / 1,707 / 1,725 | 1,425 / 1,433 / 1,415 |
| of that, archive and chunker | 834 / 864 / 887 | 649 / 650 / 634 |
| of that, the log | 508 / 492 / 499 | 436 / 454 / 450 |
| bytes read and written | 2,689 / 2,680 / 2,683 | 2,800 / 2,673 / 2,668 |
| clients' p99, ms | 164 / 175 / 196 | 173 / 176 / 166 |
| thin disk: clients' p99, s | 14.0 / 14.0 / 15.3 | 5.4 / 7.6 / 5.3 |
| the log's syncs from second 55 on, p50, ms | 39 / 43 / 64 | 57 / 58 / 63 |
| their p99 | 680 / 572 / 522 | 329 / 305 / 309 |
| the votes' p99 | 237 / 240 / 240 | 116 / 118 / 129 |

On 100 calm Zen 5 hosts, one run each showed no gain in CPU: the archive fell from 0.043 to 0.026 cores, but the chunker rose from 0.061 to 0.077, and the cutter from 0.031 to 0.045. The new build ran first, on fresh machines, which costs page faults. We did not separate that.

**So a healthy disk moves as many bytes as before, and a disk of 300 MB/s still does not keep up once the backlog is full.** From second 55 on, the archiver read about 125 MB/s, the scrub took 30 to 38, and the chunker got only 40 of the 80 that it needs.
The archiver's pace has no pause at its limit, so its six threads then take six shares of the queue against the chunker's one. Three chunks that began as copies also stay copies. The rest of change 9 hardly slowed the scrub, which already pauses for longer.
Next we would try one archiving thread at a time under strain, and no scrub while any backlog is near its limit. The runs ended before they could show whether the moves settle by themselves.

## Why these are safe

**Overwriting changes no format.** A record's checksums are keyed by its file's name, so what an old segment has left is noise under the new one. The new name is synced before the first write, and a file is cut to its length before the next one begins.
So only the last file has noise at its end, and every release cuts that off as a tear. [The earlier objection](passes-over-a-byte.md), that a start would have to tell stale bytes from damage, came down to its speed: we reckon that a search byte by byte takes
half a second, and memos could be made to lengthen that. But writes begin only at aligned offsets, so a start looks only there. The simulated disk now tears overwritten sectors too, and `reuse.rs` cuts the power at every operation.
It costs up to 512 MiB of a roomy disk. A validator that is young, or whose log is growing because it lags, has no trimmed segment, and appends as before.

**Moving has a price.** A moved chunk is read in full, as before, but the validator then has one copy of it, and not two on the same disk. A bad sector in it is repaired from peers. That was already so for all history beyond 64 GiB,
which at the target is all but the last 14 minutes. We judged that better than a disk that stops the network, and it happens only while the disk is behind.

## What we left out

| idea | would save | why not |
|---|---|---|
| Always move chunks at a high rate. | 2.3 to 3.3 passes on healthy disks too | It gives up the second copy where nothing forces that. `local_segments = 0` does it, for an operator who chooses so. |
| Write the archive's copy from the chunker's memory. | one read | The copy could then not wait, so it saves nothing just when the disk is short. And the local copy would stay unread. |
| Let no request of history begin while a sync is in flight. | the rest of the queueing | On a weak disk the log's syncs follow one another without a gap, so chunks would starve, and then execution. |
| One turn for all of history's threads. | up to six requests in the queue | On a starved host, a thread of low priority would hold the turn while it waits for a core. |
| `fallocate` in place of overwriting. | nothing: 8.0 ms against 8.0, where an overwrite took 4.0 | The first write to each block still changes the extent. |

Only the last was tried.

## Wrong guesses

- We expected XXH3 to save two thirds of the archive's 240 ns. Memory that a device has just filled is cold, so a pass costs about 80 ns in place of 120, and the chunker pays about 25 to take the sums. It gains more where BLAKE3 lacks AVX-512, which we did not measure.
- We expected the radix sort to halve the signposts' thread. It went from 97 to 89 ns.
- We hoped for a large gain in CPU, and the profile is flat. What is left is one hash that the protocol demands, two copies of cold memory, and work on each transfer in five places, none over 120 ns.
