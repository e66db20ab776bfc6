# One repair loop, and a write log without an index

## The problem

History was each validator's private write log, copied to an archive segment by segment. Four kinds of repair kept it whole: refill, rebuild, scrub and salvage. Each walked
blocks one by one, and the state of all of them lay in the names of eight kinds of empty file. Two runs showed what that cost. With the archived segments zeroed under a loop
device, `/whole` said 200 for 165 s, because the scrub read the page cache. With the archive missing and one index run lost, a validator said "whole" and could give an auditor no block.
Six known issues came from the same design.

With chunks that are the same everywhere and are named by a table, "what do I lack" is a difference of two sets.

## The write log's index

| option | verdict |
|---|---|
| Keep the sorted runs, without their archived part | Not built. A record that a run leaves out looks unwritten, so the notes of damage, the watermark and the `short` files all have to stay. |
| An index in memory, built by reading the whole log at each start | Chosen. Every start finds all damage again, so nothing about it has to be remembered. |

The price is a longer start: at the target rate the log holds the traffic since the last checkpoint, a little over 1 GB. We have not measured that start at that rate.

## A peer behind the trimmed log

Chunks hold no commit proofs, since those differ between validators. The first plan was that such a peer joins from a checkpoint. But at the target rate the log reaches back only
3 to 15 s, so an ordinary restart would end in a second one. Trimming therefore keeps each segment's last proof in memory, and blocks come from their chunks.
Joining is left for when that fails, and is started by execution standing still, whatever the lead.

## Reading while the archive is down

The old design fetched the records that a client wanted, stored them, and stopped at an eighth of the free space. Now a read gets 64 kB parts from peers into memory, through the
same messages as repair. A read of a chunk is a chain of dependent reads, so answering "behind" after each would take as many retries. A node's reader waits for each part instead.

## A fresh look before a turn at maintenance

An attempt at a turn lasts one or two seconds, and a review can take a minute. We considered letting a review count for a fixed time. If that time is short, slow and fast members are never
fresh together. If it is long, an object that is deleted between two requests is missed. So the asker says which attempts belong together: those that only waited for reviews.

## Wrong guesses

- **That execution waiting for a cut was harmless.** It reused the pause for a full disk, 500 ms. With a cut every six blocks, a wiped validator executed 0.3 s of history in each 0.5 s, and two
  of the first 41 seeds had no receipt for 12 s and 52 s. A finished cut now ends the pause.
- **That trimming could put an archived chunk in doubt like any other.** After a start, "whole" then flickered once for each such chunk. That doubt now counts only once a check has failed.
- **That a fetched chunk stops counting against the disk once the archive has it.** A bare mount point takes objects too, on the same disk. It must also carry the marker.
- **That trimming needs no room.** It copies the batches that are still in force, and commits fill the disk up to just the limit that refused those copies.
- **That a ratio of two peaks shows growth.** The simulator's glut compared the peak of held bytes in two halves of a run, with a limit of 1.5. Over ten seeds that ratio ran from 0.75 to 1.63, with small cuts
  or large ones, and seed 0 now gave 1.55. Raising the limit was wrong too: see [the review](review-of-repair.md#the-gluts-limit).

## The two runs again

With the archived chunks zeroed under the loop device and `max_age_s` at 60, `/whole` said 503 within 15 s, and still did after a restart. With three of four archives lost, each of those validators
said that it was not whole until its archive was replaced. The fourth then got its turn, was wiped with its archive, and became whole again.

## What is left

- A review lists the whole archive. With 32 million chunks that is 32,000 requests, and a turn waits for them.
