# An index that does not grow old

**The problem.** No run had lasted more than half an hour. An outside review extrapolated
[our index](segment-log-and-index.md) to the target rate, and proved the first two points on a small store:

- On day 39 a merge needs 0.5 TB of spare disk, on all validators at once. It started without room
  and kept its draft, so the disk stayed full.
- One flipped bit in that run makes even new ids unavailable until 281 TB have been read again.
- The index grows by 4.5 TB a year, and a miss reads about 235 pages by then.
- A wiped validator downloads all history from its peers, even if its own archive is intact.

The first three have one cause. A batch's key was a bare hash, so any run could hold any key. Every
run therefore had to be near at hand, and the only way to keep their number small was to merge for
ever. We had counted the runs, and never their size.

## The options

Only the last was built. The figures for the others are arithmetic, for ten years: 390 million segments.

| option | why not, or why |
|---|---|
| Check for room before a merge, and repair single pages | Mends two symptoms. The index is still 45 TB. |
| A Bloom filter for each run | 10 bits for each of 300 billion batches is 400 GB, and a miss still asks every filter. |
| Keep each segment's own run, and never merge | Batches expire up to 30 s out of order, so one look-up would ask some 40 runs in the archive. |
| Runs of a fixed size, with their key ranges in one list in memory | 1.5 million ranges to load at each start. Slow growth, but linear. |
| **Runs of a fixed size, under a tree of key ranges** | Everything local is bounded or logarithmic. A merge became one short step, which removed the code for merges in progress. |

All but the first two need keys that rise with time. Heights and id buckets already did. For batches
we made the digest longer: 32 bytes of hash, then 8 of expiry. Taking the 8 bytes from the hash would
have left 96 bits against collisions. The second index entry for each batch, by expiry, went away.

The first entry had rejected key ranges because "one repair makes a segment's range useless". That is
true of one range. We keep eight for each kind, split at the widest gaps, and the benchmark writes a
repair of a random old record every 13 minutes to check it. The figures
are in the docs.

**What we missed at first.** With the index done, finding the block of a position was still a bisection
over execution records: 33 steps after ten years, most of them several requests to the archive. Each
block now leaves two keys without bodies, for its first position and its time. The answer is checked
against the records, and bisection remains for a mark that is missing.

## Taking up the archive after a wipe

| option | why not, or why |
|---|---|
| Treat the old archive as one more peer: read, check and store it all | Needs no new trust, but 26 PB take 300 days at 1 GB/s. |
| Keep a copy of the salt in the archive, and carry on in the same folder | Whoever runs the archive could then forge any record. A second process with the same key would overwrite segments. |
| **Authenticate records with a secret, and keep the old folder as a read-only layer** | One request, whatever the age. Nothing is overwritten. |

The checksums became keyed BLAKE3, except over batches, which their digest already protects, and
snapshots. That is about 5 MB/s of hashing at the target, by estimate.

Authentication says who wrote a record, not which history it belongs to. A test network that is started
again from the same genesis has the same keys and another log. So the archive is taken up late: only
when the chain of execution records from the peers' snapshot reaches the catalog's own hash. This also
keeps the archive out of the start.

**Left open.** Nobody checks that every object still exists, before or after a wipe. A lost index
object is not rebuilt: its records come from peers one by one when they are missed. And the secret
comes from the signing key, so replacing keys will need a way to hand it on.
Since then, [the slow scrub](bugs/limits-11-whole-on-unread-history.md) reads every object, a lost stretch is fetched as a whole, and the secret survives a change of keys.

## The archiver

The review measured 44 MB/s against a store with 30 ms of latency and 100 MB/s a connection. Each
segment is written and then read back, one at a time. We kept the reading back, because it is the only
proof that the store has the bytes, and added threads. These runs of `archiver_speed` had three cores
of a machine with a load average near 90.

| segments at once | MB/s |
|---|---|
| 1 | 41 |
| 5 | 180, 176 |
| **6** | 198, 208 |

Five pass the goal of 166 MB/s with too little slack. Six cost 384 MiB while all are busy.

Our first benchmark put a relay before `s3s-fs`, and missed the goal: 100 to 146 MB/s with five, and 146
and 162 with six. That server shared the three cores, and used 16 s of CPU for 2 GB where our client's
thread used 4 s. The benchmark now has a store in memory. We have not measured Amazon's own service.

## A join that outlasts its snapshot

Peers keep two snapshots, about 20 s. Keeping more, at growing intervals, would cost every validator
disk all the time and still set a limit. Instead a peer keeps the file open while a joiner asks for it.
A limit on the number of open snapshots would let liars take all the places, so each peer gets one,
and the oldest goes only when the disk is short of space.

The joiner uses only the 16 fastest sources. The others would have dropped the snapshot, and 16 liars
could then have stopped half way. So it reminds idle sources every 5 s. Writing that test showed another
limit: a source whose answer was lost was never asked again, so a long download ran out of sources.

## Real processes

Four validators, 600 transfers a second, segments of 64 KiB of which four stay local, a snapshot for
every 8 MB of work, and a join lead of 3 s. Each run was made once, with the lab's `prepare`, `start`,
`load` and `check`. P1 to P7 held in all three, and all four logs were read back whole.

| faults | entries | archives taken up | longest gap between receipts |
|---|---|---|---|
| corrupt-disk, crash, rollback, full-disk, then a wipe of the one that was rolled back | 37,175 | 1 of 1 | 0.8 s |
| wipe-in-turn of all four | 35,986 | 4 of 4 | 0.2 s |
| the same validator wiped twice, then all four killed | 38,974 | 2 of 2 | 1.2 s |

With the default settings and 1,500 transfers a second, `all-lose-power` also held, with all 44,897
transfers acked. The lab cannot yet cut the power of a validator that is archiving.

These runs are too short to make a branch. Branches under power loss are tested on the simulated disk.
