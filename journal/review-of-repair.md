# A review of trimming, repair and "whole"

It tried to lose a chunk, to have a lacking copy counted, and to leave a validator stuck. Each fix has a test that fails without it.

| found | mended by |
|---|---|
| A full disk trimmed any cut whose chunk was missing, after any start and not only after a join. The log could be the last copy. | It now gives up only a cut of which the log lacks a part. A disk that is full of complete copies waits for room. |
| Trimming waited until a doubt had gone. In an outage, a client's failed read changed that doubt to a kind that is dropped unread, and the log was trimmed with no copy anywhere. | A doubt remembers that a full read is owed. A check ends only the doubt that it began with. |
| A chunk that was written wrongly was sealed, and only peers could replace it. | The cutter reads it back while it can still make it again. That is one more read of each chunk; its cost was not measured. |
| Nothing bounded the age of the reads behind "whole". A round also chased a growing table, and its saved place could pass a slow reader. | A round has a fixed end and a date. A late one ends wholeness, unless history is too large to be read in time. |
| A review that an outage held up for days counted for as many days more. | An hour at most. |

## The glut's limit

The limit of 1.5 on the ratio of two peaks had been raised after seed 0 gave 1.55. The same 60 s scenario at 0ee91255 gives 0.66 to 1.61 over twenty seeds, and two of them
fail. Its peaks are as high, some to the byte. So nothing had grown, and the short test was wrong. The situations have their old limit again. The short test now allows a peak
of 6,600 bytes, which is what the old limit allowed that seed at 0ee91255, and holds the means to 1.5.

## The removed tests

Most tested index runs, notes and object versions, which are gone. Their faults are not. `ordeal` mixes them at random under a running replica: lost, cut, zeroed and changed files and
objects, old and mixed restores, passing read errors, full disks, power losses and six faults of the archive. 1,500 seeds passed. A passing read error at a start, damage that only a peer meets, and
the scrub's age have tests of their own again. The checker cannot compute a handover's results root, so the simulator now does, from all blocks.

## Seeds that fail

- Wide 595 of four is batches-4. An amendment lengthens the batch interval under a low rate cap, and the SDK's backlog leaves in order of deadline. The transfer was in the log all along.
- 49, with damage on all four and every archive down: three validators start again within a second of their archives' return, and payments resume. A start's replay does not read from peers.

## Left as it is

- A liar can say "reviewing" until the honest reviews are five minutes old. It gains less by that than by saying "staying" falsely.
- If a chunk is lost everywhere after its cut, no code makes it again from a write log that still holds its blocks.
- Not examined: the time of a start with a long log, and networks of 100.
