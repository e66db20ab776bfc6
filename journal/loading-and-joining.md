# Loading and joining with 100 million accounts

**The problem.** [A load](rolling-checkpoints.md) read every file, and then built the index while the disk idled. Each of up to eight threads read and hashed every key for that, and a ninth counted them. No join had run at this size.

## One pass

Each file of keys is now indexed and counted by the thread that has read it. It sorts 32,768 keys by shard of the index, and locks one shard at a time.

One validator lost power under 50,000 transfers a second, and read 4.2 GB past the page cache. Its four cores also ran the generator, and builds used the same machine. In turn, in seconds:

| | 48063309 | a665ef0b |
|---|---|---|
| loading the checkpoint | 4.8 / 5.2 / 5.0 | 4.0 / **8.2** / 3.5 |
| from the start to the first receipt | 5.6 / 5.8 / 5.8 | 5.0 / **9.0** / 4.1 |

Two more runs of the new loader took 2.4 and 3.3 s, with a receipt after 3.1 and 4.0. We do not know the cause of the worst run. The disk had half its usual speed just afterwards, but so it had after the first.

**The aim of 80% of the disk's speed is missed.** The median load has 1.2 GB/s. That would be 80% of the 1.5 GB/s that we had assumed, but eight plain readers got 2.3 to 4.9 GB/s here.
The cores are the limit now, with 1% idle: 41% fills the index, 19% is the kernel clearing pages, 9% fills rows and 6% hashes. We suspect misses in the page tables, since each sorted piece touches the whole index.
Sorting all keys first would avoid those, for 8 more bytes an account.

## A join

Four validators with 100 million accounts shared four cores and one disk with their load of 15,000 a second. One was wiped. It was **ready after 71 s**, and P1 to P7 held:
14 s to age its genesis, which only the lab does; 45 s until it had fetched the 4.3 GB; and 12 s to start again and catch up. A join under the target load has not run.

The run needed three changes that we did not keep. Equal files of the four were linked, to fit the disk. The joiner did not write its aged genesis, or it would have had little to fetch.
And two balances in each slice were changed, for this reason:

**An aged ledger is too regular.** All its accounts have one balance, so its untouched slices are one and the same file. It takes 22 bytes an account on disk, where a real one takes 54. A load reads that file again for each slice,
so the times above lack only the 12 bytes of changes. But a join fetches it once. Our first join, of 73 s, had fetched only half of the state.
