# Trying to break the lagging member, and the fewer passes

An independent review ran [the executor that lags](../docs/spec/dissemination.md#a-slow-member) and [the fewer passes](fewer-passes.md) on real processes: 1 to 7 validators on four cores of a crowded machine, with data in memory.
So these runs judge safety and recovery, and only large differences in time. Each ran once. "Before" is b23c384e.

## Found

| | before | with the change | fix |
|---|---|---|---|
| 4 validators: one has syncs of 300 ms, one is dead, and `amend-rules` comes at 20 s | in force at 31 s | at 117 s, once the load had ended | 086d6ee0 |
| 7 validators: three have syncs of 200 ms, and two `only-ping` and `lie-to-clients` | p99 2.3 s | p99 43 s | 086d6ee0 |
| 1 validator with `local_segments = 0`: one byte of a chunk is written wrongly, then SIGTERM and a wipe | made again, and whole | status 0, and **history lost** | 8cd2e02f |

1. The slow member sat at its longest lag for good, since execution was not what its disk waited for. Only a member that has caught up declares itself ready. So the dead could not be replaced while a third was down.
2. Under half may be slow, but receipts need f+1 executors beside f liars. `only-ping` alone hides this, because those liars still give clients receipts with their own shares.
3. A copy checks each page on its way, and a hard link does not. The stop found the name listed. It now reads any listed chunk that nobody has read, and exits with 1. Reading each link at once would have cost a pass all the time.

After the fixes, the amendment was in force at 51 and 35 s, the p99 was 3.9 and 3.1 s, and the stop exited with 1.
Since 312351c8 a light load puts nothing off at all, so the first two ran with a rate cap of 1 MB/s, at 1,500 and 2,200 a second. We have no failing run at those settings.

## What held

- While a member lagged by up to 20 s: a third killed, its own power loss, everyone's, a full disk, a restart of a second member, and new keys. The new keys stopped receipts for 7.7 s. Most members slow, and three of seven slow with two killed, held too.
- It caught up within 9 s after the load or the slow syncs had ended.
- A probe took the newest receipt from one validator, and at once asked any other for that id, that position, a balance, settings or a book. In 12 runs without liars, none of its 9,500 questions got a stale answer. A lagging member said "behind".
  In five later runs it flagged 36 answers, and their logs were deleted before we had read them. Two of those runs had validators that `lie-to-clients`, which the probe also asked. That is the likely cause, but it is not shown. The lab's own check passed in all five.
- With a cut every second at 8,000 a second: four power losses, 600 damaged bytes, and full disks.
- SIGTERM after 30 s of slow syncs, a wipe of every data folder, and a rebuild from linked archives: 450,000 transfers with four validators, and 1.5 million with one. The archiver was only one chunk behind.
- Left running, a validator made a badly written chunk again, with links and without.
- After 40 s of slow syncs at 40,000 a second, the worst second of catching up had a p99 of 0.6 s.
- Across the new start for the allocator: systemd's notice, SIGHUP, early SIGTERMs, a relative path, and settings from standard input.

## Left open

- **A stop can exit with 0 although the archive took a page of a copy wrongly.** That is new, and [the price of the sample](fewer-passes.md). After a wipe, peers must supply that page. The test of a careless archive passed only because the sample covers its small chunk. **Mended since:** a new copy is read in full again, and a large chunk has a test.
- A bad write now costs a restart (W17). Before, the chunk was just written again.
- While a member puts execution off, a bank that can reach no other gets nothing. Since 312351c8, that takes a heavy load.
- `ld.so tidewater node` no longer starts, unless `MIMALLOC_PURGE_DELAY` is set. **Mended since:** the new start repeats the kernel's command line, which has the loader's arguments. The allocator's crate has no safe call for the option.
- S11's filter was only read. It drops a true message only until the receiver has that block's QC, which a quorum holds, and a liar can lose only its own messages. It cannot tell an undone QC between a member's first pledge and its first new commit.
- Overload with a lagging executor was not tested: at 150,000 a second, the load generator was the limit.
