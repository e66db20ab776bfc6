# An index of every movement, and round trips that are shared

**The problem.** A statement of 100 lines took 13 s from a bucket, in 776 requests that each waited for the one before. [Sampled signposts](old-history.md) only found its start.
[The report](../results/old-history.md) has today's figures. Those here are from a history of 120,000 transfers, on four cores of a busy machine, with old and new not run in turn.

| three runs | before | after |
|---|---|---|
| a quiet account's statement, s | 13.2, 13.3, 13.3 | 1.12, 0.96, 1.00 |
| the busiest account's | 6.95, 6.99, 6.99 | 0.74, 0.81, 0.77 |
| receipts, a second of CPU | 3,260; 3,180; 3,380 | 4,760; 4,440; 4,480 |
| following the log, thousands a second | 206, 224, 221 | 287, 299, 341 |

## Knowing the positions

| option | verdict |
|---|---|
| walk from many sampled signposts at once | Each stretch is still 64 lines in a row. |
| every movement in the old format: 12 bytes, on four levels | 17% of history, when a member's coded pieces are 5%. |
| 8 bytes, with 30 bits of the account | Among a billion accounts, half of all hints would be another's. |
| **gaps in LEB128, and a longer list replaces its parts** | 1.0% among 100,000 accounts. For a billion we compute 2%. |

The longest span fell from 32,768 cuts to 8,000, because one upload holds 80 GB at most. So a start finds the lists of ten years in about four minutes, and reads old statements slowly until then.
A quiet account's year is in 400 lists, of which 32 are searched at once: some 5 s. Both figures are computed.

Movements are gathered while the chunk is written. **That costs about 0.2 µs a transfer:** the chunker took 0.7, 0.9 and 0.9 µs before, and 0.9, 1.2 and 1.0 after, where a whole transfer took 16 to 19.
Sorting adds under 0.1. We did not time the merges.

## Fetching them together

A thread for each line would be charged to nobody, which a review had already held against the old search. Instead the ordinary reader is *rehearsed* against a cache that notes what it lacks.
All of that is fetched in one round trip, and the reader runs again. So there is no second reader, and a wrong hint cannot change an answer. Three rehearsals run at once; other clients read as before.

A page now comes with its hashes, the period's end is sought 16 blocks at a time, and the Rust SDK confirms both balances at once. We did not measure these apart.
About 25 round trips are left, in four calls that depend on each other. Java and Python still confirm their balances in turn.

## The other rows

- **Following.** Four pages are now read at once for a client with a credential. A record takes 2.2 µs to read, 0.85 in the API's thread and 1 in the client, with no function above a tenth. So it needs more than four cores: with those it reaches a million a second, or 600,000 with proofs. Fetching three stretches of a bucket at once gained nothing with chunks of 6 MB.
- **Receipts.** An index is searched without decoding every row, and cached pages are shared. The reader also had a credential, and so four threads in place of two. Among 369 chunks the gain is gone, at 3,200 a second of CPU, since only 32 stay open. The API's thread is a third of it, and the kernel two fifths.
- **Refills.** Each chunk waited for two requests to the validator's own empty bucket, which allows 100 MB/s with chunks of 6 MB. One listing now stands for them. A quiet machine still gets only 230 MB/s. We suspect the one thread that writes and reads back every chunk, and the peers' sixteenth of their CPU (C8), but have not shown which.
- A review samples up to 256 chunks one after another, so a validator with a bucket takes about a minute to be whole. That is computed from 10 requests a chunk.

## Liars that draw history

Each peer had its own rate, so 33 liars drew 200 MB/s from every validator for ever. A common cap alone would let them slow a join below the speed at which state changes.
So each peer has ten minutes of savings, which outlast handovers, and beyond that all share twice one peer's rate. Among 100, liars fall from 165 MiB/s to 11, and a joiner among them keeps its rate.
Among four, one liar still draws 150 MB/s: it cannot be told from a refill.
