# Rolling checkpoints

**The problem.** A snapshot rewrote every account that had ever moved, and every live id. With 100 million accounts it was 2.8 GB and took 32 s,
and execution had to wait for it. A start hashed the opening balances, built the table of genesis and then applied the snapshot, all on one thread: 27 s. With 32 million
accounts, a restart of all left 10.3 s without a receipt, so P6 was broken. A joiner needed its peers to keep one whole snapshot open for it, which was a *loan*.

**The design** is in [the ledger](../docs/spec/ledger.md#checkpoints-and-joining). The last commit with snapshots is 2876dd2b.

## Choices

Only the chosen options were built. The figures of the others are computed.

| question | chosen | instead of | why |
|---|---|---|---|
| What does a cut write? | changed rows, and the next slices | changed pages under a Merkle root | A cut's million changes touch every 4 kB page of 10 million accounts, and most of 100 million. |
| | | an LSM engine | Its files would differ between validators, so no peer could mend one. |
| How large is a slice? | any range of rows: twice the changed ones, and at least 1/1,024 of the table | fixed slices of 262,144 rows | Every test and simulation has fewer accounts than that, so none would ever have rolled. |
| Where do keys go? | files of 262,144, of which the last is replaced as it grows | a file for each cut | Those would never leave, so their number would grow with time. Rewriting the last costs 5 bytes a transfer. |
| | | in the slices | A turn would take twice as long for the same bytes, and twice the changes would wait on disk. |
| In which order are files loaded? | any: each row says when it last changed, and the later wins | oldest first, in waves | A barrier after each wave would leave the disk idle. |
| Who finds the changed rows? | the executor, from the undo log of each final block | a dirty bit in each row | Finding the bits means reading all rows. The undo log already says whether a movement is the row's first since the cut. |
| When is genesis written? | by the cutter, from the first start on | with the first cut | That cut would write the whole state while execution waits. A wiped validator also gets the keys of genesis this way, and need not fetch them. |
| Who fetches for a join? | the repair loop; the validator only names the target | the old download in the validator | It had its own window, timeouts and retries, and lost everything when a snapshot left. |

**Two checkpoints are no longer two copies.** They share nearly all files, so one bad sector can spoil both, and the old fallback was a replay from genesis. Three things make up for that.
Reviews read the state in turn, and repair mends it. Keys, which never roll away, are made again from memory. A start that finds damage lets peers mend the file if the replay would be long, and only then turns to the archive's checkpoint.

**Peers keep 10 s of checkpoints, and not just two.** At 300,000 a second a cut comes every 1.7 s, and a joiner polls once a second. The last step of a join must fetch one cut's own files before they leave.

## Measured

`crates/replica/examples/restart.rs`, on four cores of a machine that was busy with builds, with a disk that others used too. Credits opened half of the accounts, and every account was written.
Each start read past the page cache. It ends when the blocks since the checkpoint have been executed.

| | 4 million | 100 million | snapshots, at 100 million |
|---|--:|--:|--:|
| bytes written for a transfer; if it opens an account | 117 | 149; 184 | grew with the state |
| a cut of 510,000 transfers, with its chunk and reading back, on one thread | 0.4 to 0.6 s | 0.4 to 1.2 s | 32 s |
| on disk | 0.33 GB in 62 files | 5.4 GB in 719 files | 2.8 GB, twice |
| reading 7 segments of the write log | 0.59, 0.59, 0.66 s | 0.51, 0.45, 0.37 s | about 1 s, computed |
| the whole start | 2.4, 2.1, 2.2 s | 9.0, 7.7, 6.9 s | 27 s, with its files in memory |

The old figures are from an earlier run on other cores, and were not timed in turn with these. Nothing above 100 million was run.
A second series at 100 million, with faster hashing of pages but an even busier machine, took 9.4, 8.8 and 7.3 s.

Four real validators with 32 million accounts and their load of 15,000 a second shared four cores, with their folders in memory. Only the accounts that the load moved had been written. Every promise held in both runs.

| | now | before, at 30,000 to 40,000 a second on six cores |
|---|--:|--:|
| all are killed: the longest time without a receipt | 5.3, 5.3 s | 10.3 s |
| one is wiped with its archive: until it is ready | 24 s, of which 10 s are genesis, 9 s the fetch and 4 s the restart | 49 s |

## Wrong guesses

- A rolled checkpoint and a full one first disagreed about claims. The ledger keeps ended claims for up to 15 s, and the rolled one had already dropped their file. No answer differed, but now neither writes them.
  The ledger's tests found it, because each of their checkpoints is made both ways and compared.
- The trimmer was to rely on the cutter's own reading back. A test that damages the newest files after a start showed what that gives up, so the trimmer reads each cut's new files again.
- The first wipe in those runs never joined. The lab's wipe spares the archive, so the validator replayed from that before it opened its links. That is up to 50 times the state: 270 GB at 100 million
  accounts. So a replay of over 2 GiB now waits for a join first. A damaged checkpoint had got a rule of its own for the same purpose, which this one replaced.

## Left open

- A load runs at about half of the disk's 1.5 GB/s, and the aim was 80%. So 250 million accounts would take about 17 s, not 15. The index is built only after every file is read, while the disk idles.
  That is the likely cause, but the phases were not timed apart. The keys come first, so the index could be built while the rest is read.
- A lone validator cannot mend a damaged slice without its archive. It does not trim its write log until the slices have gone round.
- A replay of chunks now writes every cut's files, since the next checkpoint names them. So it needs room on the disk, which it did not before.
- Rows are written at their full 21 bytes. Most would pack into about 12, which would shorten a load by a quarter.
- On overloaded cores a newcomer's join stood still for two minutes. The repair thread had the lowest priority, and now has that of bulk work; that run was not repeated with the change.
  A joiner's requests for parts also share each peer's allowance with its own catching up, which is of no use to it then.
