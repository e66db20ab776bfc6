# Chunks: history that is the same on every validator

**The problem.** The archive held each validator's private write log. No two had the same bytes, so a copy could not be checked by its
name or fetched from a peer, and an archive was useless without peers. Old receipts needed execution records, id runs, marks and
an index, each with a repair of its own. One old receipt read 2.8 MB from the archive.

All figures below are single runs on a busy machine. Those of the replica are from a development build with its folder in memory
(`examples/restart.rs`: 4,000,000 wallets, 150,000 transfers a second). The old program was not timed beside it.

## Checking each 4 kB

| for 256 MiB | `bao-tree`, groups of 4 kB | pages of 128 hashes (chosen) |
|---|--:|--:|
| hashing, three runs | 173 to 180 ms | 146 to 152 ms |
| size of the hashes | 4.2 MB | 2.1 MB |
| to check one page | 16 nodes, in 5 pages | 3 pages, the top two shared by most reads |
| needs the file's size first | yes | no |

The last row decided it. A chunk is written while its blocks execute, so `bao-tree` would need a second pass. Our tree is one
list of hashes that goes on over its own pages, so the parents of a range of pages are a range too, and one recursive function reads and checks.

## An old receipt

Storing every node of the results trees would add 64 bytes to each transfer. Storing none means reading and hashing a batch of up to 1 MB.
We store the root of each 32 entries, for 1.25 bytes a transfer. From a cold chunk of 67 MB, finding an id and proving its entry took
12 reads and 82 kB. From a local chunk, a random entry took 118 µs. A chunk takes 521 bytes for each transfer of that run.

## The table of cuts

| option | why not |
|---|---|
| one file that only grows | A joiner has no early rows, and one bad sector would cut off all later ones. |
| a sparse file with fixed slots | The disk's interface has no overwriting, and a torn sector would spoil neighbours. Rows would need messages and proofs of their own. |
| a tree of immutable sheets (chosen) | |

A full sheet is a file like a chunk, so the one repair loop fetches it. The tail is in each snapshot and names all sheets, so no message
carries rows. Among a million cuts, opening the table and a first look-up read under 500 kB.

## Making cuts

- **Outcomes since the last cut are only in memory.** A start executes those blocks again anyway. So the executor writes nothing, and
  execution records, their hash chain, id runs, late runs and marks went, with their repairs.
- **The chunk is written as blocks execute,** not at the cut. Its batches are then in the cache, and ending a cut takes 12 to 18 ms.
  All cutting took 4.7 s for 26.8 s of traffic. The price is that each payload is now written twice.
- **Not every cut writes a snapshot.** At 150,000 a second a cut comes every 3 s, and a snapshot takes about 260 ms of reading the ledger.
  Every fourth cut, or the first after 10 s, keeps the old rate. A restart then replayed 1.76 million transfers in 2.2 s.
- **Blocks and batches count towards a cut's weight.** By transfers alone, a quiet network of four could put 96,000 blocks in one cut.
  With that bound, local snapshots could go.

## Wrong guesses

- A restart first made each known chunk again, only to compare its hash. That read every batch twice. The root over the results says the same.
- We meant to give blocks from chunks to the validator like any others. But ordering cannot start from a block without a proof of commit, and
  proofs differ between validators. So such blocks are executed before the validator starts, up to a cut that has a proof.
- The first version did not roll the cut's meter back with a tentative block. The ledger's property test caught it.
