# A review of signposts, audits in parts, refills and turns

It covers [the work on old history](old-history.md), the cheaper copying and loading of files, and commit 48063309. Each finding has a test that failed before its mend, unless it says otherwise.

## Findings

| | what went wrong | the mend |
|---|---|---|
| 1. Wrong verdict | An audit forgives a missing handover at its last block, and each part thought that its own end was that block. An archive that listed a checkpoint at an epoch's end, hid the handover and went on with the retired keys was "sound". Parts are the default. | Only the audit's real last block is forgiven. |
| 2. Wrong verdict | Two parts are compared by writing both ledgers as checkpoints. That leaves out ids and claims from after the head, and claims that have ended. Hidden in a forged checkpoint, the first two suppress a later payment. The third masks a true claim, so that a reference pays twice. It takes a quorum's seal, which an audit must not trust. | A load refuses the first two, and drops the third. It also demands each key exactly once, since keys are now counted as they come; that has no test. |
| 3. Wrong statement | A list of signposts says whether clocks were set back, under a hash that anybody could make. Whoever can write to a shared bucket could make honest validators close a period too early. | The hash needs the storage secret. Older lists are made again. |
| 4. Failed read | Java and Python could not read a past period without movements, of an account with over 100. They did not name the next movement for the opening balance. | They do, as Rust did. |
| 5. Slow refill | One late part holds up the window. Liars that answered in 0.7 s were never blamed. Taking turns, 33 of them left 16% of the speed, or 30% with 1.4 s. Joins use the same code. | A peer goes last for 200 times as long as it has kept us waiting. That replaces the threshold and the backoff, and leaves over 75%. |
| 6. No turn | A rival for a turn was silent. That counted as a no, and after a no the next attempt needs new reviews. So 48063309 helped only while a review took under a second. With reviews of a minute, none of four rivals had a turn in 200 s. | A rival answers "not yet". Only the holder of a turn is silent. |
| 7. Strangers' reads | A search read past the cache, and so waited 30 s for an archive that hangs, even for local history. Sixteen searches took every thread that strangers have, and started 240 more. | It has a client's patience of 2 s, and its rest after a failure. One search at a time reads many lists at once, and the others read one; that bound has no test. |
| 8. A spoiled table | The archiver reads the table's old objects in turn, but began anew at each start. After a year a round takes eight days, so weekly restarts never read some. | The turn starts from the ledger's hour. An object that is listed as short is mended at once. |

Our first test of finding 4 passed without the mend, because the block that closed the period held a movement.

## What held

- Quick checksums only compare a new copy. A deletion still follows a full check of the hashes. Reused buffers cannot pass for a read, since a short read is an error.
- A load checks each file before it indexes it, and any failure fails the load. Holds and policies are in the audit's hash of the state.
- One liar cannot close a period early. Rust and Java now have a test of that.
- 48063309 is safe: a member says that it stays only after a review that began after the first attempt.

## Following the log had not slowed to a third

The figures of 390,000 and 120,000 a second came from different batches on differently loaded machines. We gave both programs the same load: 480,000 transfers in batches of about 250.
One stream, three runs in turn, on a busy machine:

| | records a second, thousands | CPU for a record, µs | with proofs, thousands | CPU for a receipt, µs |
|---|---|---|---|---|
| 0ee91255 | 396, 430, 399 | 2.2, 2.1, 2.2 | 318, 294, 325 | 424, 481, 490 |
| before this review | 349, 343, 344 | 2.5, 2.6, 2.4 | 281, 261, 281 | 335, 343, 364 |
| second series: before | 378, 340, 419 | 2.1, 2.3, 1.9 | 252, 232, 303 | 364, 386, 374 |
| **now:** ids hashed sixteen at once, and a lone page in four lanes | 417, 388, 391 | 2.0, 2.1, 2.2 | 277, 246, 294 | 324, 323, 300 |
| third series: before | 375, 344, 358 | 2.3, 2.5, 2.4 | 269, 238, 259 | 319, 356, 360 |
| the same two changes, and 32 transfers share one copy | 424, 478, 519 | 2.0, 1.8, 1.8 | 310, 283, 335 | 319, 265, 303 |

The hashing saves a seventh of a receipt, and is within the noise for a follower. We did not measure its two halves apart.
Shared copies gain about a fifth, but a test demands that no transfer of a page keeps other bytes alive. We took them out again; the log of `run.rs` has them.

**Both targets are still missed.** A stream reads a page and then sends it, at two thirds and one third of its CPU. Overlapping them should give about 650,000, but would double a slow follower's memory.
Two fifths of a receipt's time are the API's own thread, which alone is over the target's 100 µs here.

## Left open

[Later work](every-movement.md) has mended all but the fourth.

- **storage-80.** A chunk holds each entry's outcome and links, so making it again needs the state before its cut. Local checkpoints last ten seconds. It takes a second ledger, replayed from an archived checkpoint,
  and the memory plan has no room for one. A command for a stopped validator would fit.
- Liars can draw 200 MB/s of files from each validator for ever, also out of its bucket. It was 132 among 100 validators. Only their CPU has a common limit.
- Among four validators a slow liar is still asked whenever the others' lanes are full.
- A routine review finds one lost object of a long history within days, where it took ten minutes. A review for a turn still lists all.
- The CPU of a wide search's threads is charged to nobody.
