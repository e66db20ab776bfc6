# Shorter rows in a block

## The problem

On 100 hosts of 4 vCPUs at 150,000 transfers a second, the first build with [statements](statements.md) had p50 2.7 s, against 0.66 s for 0ee91255.
Flow control and history's reads were suspects too. Ordering's part was a proposal of 60 kB, in place of 9. The leader sent twice the bytes of the mean validator, 6 MB at once for each block.

## What is in a block

We counted the parts in a script with 100 validators across the world, in which each author seals once a tick. It has no load, so its rows differ less than on hosts.

| part | count | before | now |
|---|--:|--:|--:|
| signatures | 100 | 6.4 kB | 6.4 kB |
| headers | 100 | 8.2 kB | 8.2 kB |
| hashes of batches that the block does not order | 508 | 16.3 kB | 16.3 kB |
| rows, and the lengths of lists | 651 | 14.7 kB | 5.1 kB |

A row had a bitmap of all validators and 64 bits for its batches. Now it has a bit only for each signer that no earlier row has taken, and the commonest rows come first.
The leader also opens rows that order nothing, where their batches are fewer than they are.

| a block, in bytes | a batch every 80 ms | every 160 ms |
|---|--:|--:|
| before | 45,631 | 29,892 |
| shorter rows | 36,008 | 25,096 |
| and opening where that is shorter | 36,008 | 22,344 |

The script is deterministic. With 33 liars that scatter batches and sign junk, the largest statements are now 125 kB. The limit is still 215 kB, and a lying leader can reach it. Hosts had not run this when we wrote it.

A row of two bytes takes about a hundred in memory. So each sheet and row counts 16 bytes more towards the limit and towards a block's weight, and decoding stops at 16,384 of them.
The test of decoded sizes then found that a block of empty sheets had become too short for its memory. A body with no bundle and no signature is now refused.

**Wrong guess.** We took rows for over half of a block, and expected 29 kB. The largest part is hashes: a signer names a batch until the block that orders it has come back, which takes several ticks.

## What we did not build

These gains are computed.

| option | saves | why not |
|---|--:|---|
| headers as differences | 2 kB | a header of 55 bytes would take 151 in memory, and the plan allows 2.5 times |
| hashes of 20 bytes | 6 kB | an author that finds a collision, in 2⁸⁰ steps, gets a batch ordered that nobody has stored |
| pointing to ancestors for those hashes | about 10 kB | a block would no longer prove its batches alone |
| only the nearest 67 statements | 2 kB, and some hashes | a batch that needs a far signer would wait a tick. This needs no change of format |

## The other fixed costs in that run

| suspect | what we found |
|---|---|
| `ordering` jobs took 15.6 s of wall time | They took 15.0 s in 0ee91255. Checking 100 statements of 100 rows takes 0.9 ms in a test build, or 0.01 cores. The signatures are 0.36 ms of that, with their keys decompressed each time, so a cache of keys cannot gain much. |
| 1.45 messages of result shares for each commit vote | It was 1.28. A share already leaves with its commit vote, if the block has been executed by then. The rest are second shares, which late validators make necessary. |
| 9% of all bytes were fetched | Batch lanes were also left unread for 10% of the time. A longer grace cannot help a push that is not read, so we left it. That the two are the same pushes is an inference. |
| 2,266 bundles | That is 46 BLS signatures a second, and all signers' threads together took 0.04 cores. To bundle later would give a lying leader that much longer. |
| 40,000 pushes | They follow from the batch interval, as do the headers and hashes above. 160 ms halves them and adds about 40 ms to the median. It is a parameter of genesis, and only hosts can say which is better. |
