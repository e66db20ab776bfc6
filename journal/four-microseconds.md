# What is left of a transfer's four microseconds

## The problem

[On 100 hosts](ceiling-on-hosts.md) a validator took 0.5 cores and 4.1 µs for each transfer. The roofline is 1.45, and 0.9 cores at 150,000 a second needs 1.7 less. **We missed that.**
The slope between the runs at 150,000 and 300,000 gives each thread's part:

| µs | threads | mostly |
|--:|---|---|
| 1.28 | workers | signatures 1.0, ids 0.2 |
| 0.78 | the batches' lane | the kernel; BLAKE3, AES and copies at 0.1 each |
| 0.76 | executor, results | misses in the cache and in the branch predictor |
| 0.71 | chunker, cutter, archive, signposts, keeper | hashes |
| 0.31 | log | instructions, a copy and a checksum |
| 0.27 | API, core, receipts | its own clients |

We had blamed the three writes of each byte. They are direct and from huge pages, and the archive's, for one, takes 0.06 µs. So we made no links or reflinks, which would [share bad sectors](passes-over-a-byte.md).

## What each change gains by itself

In ns a transfer, by `perf`'s samples of the functions concerned, in the examples `backlog` and `costs`. Builds kept every core busy, so allow a fifth either way. Single figures are single runs.

| change | before | after |
|---|---|---|
| Lines are encoded by the executor, and never leave its cache; a row's standing is three words, so no load waits for smaller stores. We did not time these apart, and this is only the loop that applies | 167 | 113 |
| The index of ids compares a cache line of slots without branches | 125 | 62 |
| A weak key is told by its first word (all checks of fields) | 32, 31, 30 | 16, 13, 18 |
| The batch verifier picks its notes out after each 16 additions (a signature among 400; both builds at once on one core) | 1,940, 1,740, 1,850 | 1,850, 1,680, 1,660 |
| Each instruction is written once | 59 | 43 |
| A shorter chain of additions in SHA-256: within the noise, and taken back | 138, 131, 136 | 146, 121, 144 |
| A guessed row is compared without building its key: within the noise, and taken back | 113 | 109 |

**Fresh pages.** Even under a steady load, the batches' lane faulted on a quarter of the pages that it filled. With the allocator's delay at 30 s, that halved, for 150 MB more. Now the links keep 32 MiB of frames themselves, and its faults in 7 s fell from 44,000 and 55,000 to under 4,000 and 16,000.
On one overloaded host the log spent 0.03 cores clearing huge pages. We infer that its late groups outgrew the spare buffers, so a group now goes through one of 4 MiB. [The review](review-of-the-four-microseconds.md#kept) measured that.

## What lost

| tried | before | after |
|---|---|---|
| LEB128 without branches (f311e94a), ns | 38 | 55 |
| Reading a backlog past the page cache (6b85b33a): CPU to prepare and chunk, ns | 1,924, 1,730 | 1,596, 1,715 |
| the same, thousands a second. Nothing reads ahead, and a late chunker goes to the disk again | 574, 493 | 349, 367 |
| Reading a new chunk back against GMAC sums that its writer took, in place of a second BLAKE3 (25e08520): hashes in `backlog`, ns | 253, 273 | 180, 180 |
| the same, chunker and archiver of real validators. The archiver lost what the chunker gained, so the full check stays | 420, 470, 440 | 490, 450, 450 |
| A load sorts 262,144 keys at a time, not 32,768: ns to index each of 100 million accounts | 33, 31, 46 | 35, 31, 38 |

We expected the verifier's branches to be half of its main loop. They were a tenth. That loop is 1,020 instructions for eight additions, and it keeps the vector units busy.

## Together

**On whole validators the gain is lost in the noise.** Four on four busy cores, at 50,000 a second, took 12.7, 13.3 and 12.2 µs with a4ad8b87, and 13.1, 12.8 and 13.3 with these changes and others of that hour.

On a quiet EPYC of 32 cores, 0ee91255 and ca8b30e9 ran in turn, with 200,000 wallets, and P1 to P7 held. ca8b30e9 still has the GMAC sums. Signatures cost far more there; we suspect that it lacks IFMA.

| run | | 0ee91255 | ca8b30e9 |
|---|---|---|---|
| 4 validators, 100,000 a second for 12 s, one disk | µs a transfer | 26.4, 26.9, 28.1 | 24.2, 26.3, 24.5 |
| | p99, ms | 84, 91, 97 | **151, 177, 131** |
| 16 validators, 50,000 for 10 s, intervals of 80 ms, in memory | µs a transfer | 28.1, 26.1, 25.9 | 21.1, 21.1, 20.1 |
| | p99, ms | 227, 213, 213 | 266, 234, 228 |
| one client and one validator, offered 500,000 for 5 s | thousands a second | 222, 213, 222 | 299, 278, 298 |
| `backlog`, in memory | thousands a second | | 1,164, 1,113, 1,040 |

The longer p99 [comes from the disk](review-of-the-four-microseconds.md#the-longer-p99), which the four share. The lone validator refused nothing, so we still do not know admission's own limit.

**A backlog misses 2 million.** With three threads that prepare blocks, the executor waits only 20 to 32 ns a transfer for them. But it took 550 to 760 ns itself there, and waited 180 to 270 for cuts.

What is left needs other rules, such as fewer checkers or shorter weights, or else our own TLS records and SHA-512. We estimate 0.05 to 0.15 µs for each.
