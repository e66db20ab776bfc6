# Old history at the speed of new: signposts, audits in parts, and refills

## The problem, and what came of it

We ran four validators with 2 to 2.7 million transfers (1.2 to 1.5 GB), in batches of about 26. The bucket was a mock in Python that takes 30 ms a request.
Validators and clients shared four cores of a machine whose load was 30 to 120, so trust counts and CPU time over seconds. A cell has one run unless it lists more.

| | 48063309 | now | wanted |
|---|---|---|---|
| an old statement of about 100 lines, with 4,800 movements after it, from a bucket | failed even for 5 lines: a page took over 10 s | 116 lines: 16 s, 1,061 requests, 8.3 MB | 1 s, 10 MB |
| the same from a local disk | | 77 ms | |
| a network whose quorum was restored from backups, with history only in buckets, is ready | 58 s | 3 s | |
| refill from peers' disks, MB/s | 130, 130, 130 | 350, 205, 360 | 400 |
| refill from peers' buckets into an empty one, MB/s | 15 | 120, 135, 95 | 400 |
| a wiped validator that keeps its bucket is whole | 12, 12, 12 s | 10 s | met before |
| audit, transfers a second of CPU time | 118,000; 121,000; 118,000 | 218,000; 225,000; 229,000 | 150,000 |
| audit of the bucket | 46 s | 10 s; 7.8 s in three parts | |
| a receipt from a bucket whose chunks are open | | 3 requests, 18 kB; a cold one under 128 kB | 256 kB |
| receipts from a local disk, a second of the validators' CPU time | | 2,000 | 10,000 |
| following the log through a bucket, records a second | 550 | 43,000; 34,000 | |
| following it through a local disk | | 108,000; 131,000 | a million |

**Why the misses miss.** A statement is a linked list, and each line takes several requests that depend on each other. One second needs every line's position in an index, which would be 4% of history for each level of it.
A follower's stream is serial, and takes 6.7 µs a record in the validator, with no function above a tenth of that. A third of a receipt's time goes to its call, and another good part to waking threads.
A refill from buckets still takes two requests for each MiB, one for its hashes. We did not find out how much of the rest is the mock.

Not measured: payments' p99 during a refill, and an hour's soak. Figures for ten years are computed from tests of the pieces.

## Statements

A statement had to be walked back from the account's newest movement. It needs a way into that chain near a date.

| option | later movements that are read | what it needs |
|---|---|---|
| the account's row in the next kept checkpoint (the plan) | up to a day's, at a billion accounts | a scan of a 10 MB slice, since rows differ in length; and a member that joined later has no old checkpoints |
| every 64th movement of each account, listed in chunks or checkpoints (also the plan) | 64 | new bytes that all must agree on, work for the executor, and nothing for history that exists |
| **signposts:** the accounts of a sample of positions, sorted, in the archive | 64 on average | only chunks |

We built only the last. A signpost is a hint that the log confirms, so it needs no seal, scrub or repair. Lists are merged by 32s up to 32,768 cuts, so ten years are under 1,100 lists from any cut on, at up to four requests each.
A busy account is in the first. The worst case is an account that has moved a few times since, and was never sampled: all lists are searched, 32 at once, until 2 s have passed. The four levels add about 0.3% to the archive.

**Where a period ends is the hard part.** Dates can go back (T2), so a block long after the period may be dated in it, and a closing balance from just after the period would lose that line.
We thought of probing at doubling distances, which misses clocks that were behind for a few minutes, and of a day's grace, which makes a busy account read a day.
Instead each list notes the earliest date and the latest timestamp of its set-back blocks. A validator names a closing height only if none spans the period's end, and the client needs f+1 such answers.
Otherwise it reads from the present, as before. So one bad clock setting makes the statements that it spans slow for ever, but not wrong. The signatures do not cover this claim, so a saved proof cannot show it.

**Wrong guess: sampling would be free.** 512 samples of 32 entries in each cut took 0.43 µs a transfer on 100 hosts. Most of a short sample is the pages that lead to it, and the kernel read ahead.
One sample of 128 in each 8,192 entries, past the cache, takes 0.13 µs here. That is another machine, so the gain on hosts is still to be measured.

## The audit

- Checking the signatures of small batches together, and hashing each chunk once, took the CPU time from 23 s to 12 s. That includes a faster verifier from other work, and we did not measure them apart.
- Sixteen requests at once, and reading the next chunk meanwhile, took the bucket from 46 s to 21 s before that.
- Parts gain little on four cores, as expected: signatures were spread over all cores already. They are for machines on which one executor is the limit, and we had none to ourselves.

A part starts from a kept checkpoint. Believing its seal would have made the default audit weaker. Making the checkpoint's files again would tie the audit to how they roll, and call a history false if we got that wrong.
So both ledgers are hashed where two parts meet. If they differ, or anything else goes wrong in a part, the one before it goes on in its place.

## Refills and catching up

- A download asked its own empty bucket for each MiB before it asked peers, one request after another. That alone allowed 30 MB/s.
- A peer sent one part at a time, and then paused for 20 ms. It now has up to eight lanes, and the pause counts from the start of the read. Validators of version 3 drop such requests, so lanes begin with version 4.
- The window grows from 16 to 56 parts only while that many come in half a second, so that a slow link gets no long queue.
- With one planned core each, three peers gave 200, 195 and 190 MB/s, which fits C8's sixteenth of the CPU. The table has four cores for the new program; the old one is held by its pause.
- A peer that catches up reads a block or a batch at a time, and each took several requests. Those reads, and long pages of the log, now take 2 MiB of the archive at a time.

## Work that grew with age

Every ten minutes a review listed the whole archive and read the whole table: 31,000 listings and 7 GB after ten years. A routine review now takes the new groups and 64 others.
Reviews after a start or trouble, and for a turn, still list everything, but sixteen groups at once. The archiver read every object of the table each hour and **at every stop,** which would have outlasted the stop's 25 s within a year or so.
It now lists them, and reads 32.

An audit of an archive still holds the whole table in memory. Coded history can be built beside all this, since signposts and audits read chunks only through `Pages`.
