# History read too much, and most when a validator was late

## The problem

On 100 hosts of 4 vCPUs at 150,000 transfers a second (75 MB/s), 8dbd7d28 had a p99 of 5.7 s, against 0.97 s for
0ee91255. The hosts were saturated, and history was the largest new cost: 1.4 µs a transfer in the cutter, 0.4 in
the archiver, 0.3 in the keeper, and bursts of the scrub. Their disks were read at 230 to 1,050 MB/s.

`/proc/PID/task/*/io` of one validator on a real disk showed who reads. Each chunk was read in full four times:
by the cutter before the seal, by the trimmer a moment later, by the archiver as its source, and from the archive.
All of that is direct, into reused buffers. The log was not read at all.

So our first guess was wrong: chunks were already made from memory, block by block. But the hosts' profiles had
buffered reads at the top of both the cutter and the thread that prepares blocks. We read that as a cliff:

- The cache held the last 192 MiB that were written, or 2.5 s. It dropped the oldest batch first, which is the
  one that a late executor or cutter needs next. Past that lag every batch is read from the log, and hashed again.
- One thread wrote both chunks and checkpoints, a step of each in turn. A checkpoint's step waits for the
  executor's block, so on a busy validator the chunk may grow by only 1 MiB for each block, which is several times that.

## What changed, and what each change gains

One validator on four cores of a busy machine, at 100,000 a second. To make it late, the thread that writes chunks
was starved for 6 s, twice. Both builds ran in turn, so each gain is taken from the thread that the change touches.

| three runs of 2.2 million transfers | 8dbd7d28 | after |
|---|---|---|
| read from the log, MB (change 1) | 580 / 450 / 610 | 0 / 0 / 0 |
| cutter and chunker, µs a transfer (1 and 2) | 1.3 / 1.3 / 1.3 | 0.7 / 0.9 / 0.8 |
| read by the keeper, MB (3) | 1,252 / 1,242 / 1,252 | 275 / 275 / 276 |
| keeper, µs (3) | 0.2 / 0.3 / 0.2 | 0.1 / 0.1 / 0.1 |
| all of history, µs | 1.8 / 2.0 / 1.8 | 1.1 / 1.3 / 1.2 |
| p99, s | 4.0 / 6.3 / 3.9 | 0.66 / 2.2 / 0.60 |

The later build has other changes too, and the starved thread no longer writes checkpoints, so the last row proves
little. With no starving, the old cutter took 0.8 µs and read nothing of the log.

1. **The cache keeps a batch until a chunk has it**, in up to 1 GiB. After that it has only 128 MiB, and leaves
   first. So the memory is used only in a backlog. The bound rises by 960 MiB, and shrinks with the setting as before.
   This removes the reads of the log.
2. **Chunks have a thread of their own.** We have no figure for this alone. The simulator still steps both in turn.
3. **The trimmer does not read the chunk that the cutter has just read back**, past the cache and under its final
   name. It does after a restart, if the chunk is in doubt, and if a later one has been written. That saves one read
   of each byte. What it gives up is a second look within about a second of the first.
4. **The scrub reads 4 MiB at a time**, and pauses after each. It used to read both copies of a chunk of 250 MB at
   full speed and then pause, on all validators at once. The mean cost should be the same; our runs ended before its first round.

## What is left

We aimed at 0.5 µs a transfer and two reads of each byte, and have about 1.2 µs and three reads. The chunk is hashed
four times, at 0.11 µs each, and pinning pages for direct I/O takes about 0.3 µs.

- The archiver could take its source from the cutter's read. Then the seal would wait for the archive, or a whole
  chunk would wait in memory.
- Its read after the copy could be left to the one before the deletion (A2). But a chunk may stay local for days,
  and the archive would count as a copy all that time without having been read.
- Huge pages would make the pinning cheap, but [they are off after the start](huge-pages.md).
- A backlog of over 1 GiB, and a start, still read the log through the page cache. There read-ahead helps.
- New files of state are still read back twice.
