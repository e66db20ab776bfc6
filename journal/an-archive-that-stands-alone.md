# An archive that stands alone

**The problem.** The old archive held a validator's private segments. By default it got nothing until 64 GiB had been written. With a payment intact
in it and the data folder gone, an audit refused it, and after `accept-loss` the payment was called expired. The check before a deletion read whole
objects, through the page cache, so a server without ranged reads cost every local copy. Names could be taken, which needed stamps, versions and a catalog.

Chunks are named by their hash, which ends the last of these. This note has the other choices. Only what has a number was measured.

## What a stop adds

| option | verdict |
|---|---|
| a last cut | No. The log decides cuts, and one validator that stops cannot. |
| the committed blocks since the last seal | Every receipt comes back. But each validator is then behind its mark, so the network waits for `accept-loss`. |
| **also the voting log, and the batches that are not committed yet** | To the protocol, a wipe after a stop is now a power cut. It needed no new rule, and the network goes on unaided. |

No quorum signs a voting record, so each item carries a code under the storage secret. A receipt can leave before its commit is synced, so at a stop the core hands over its unwritten commits.
`localnet` killed its validators, which had been harmless. It now asks them to stop.

## Rebuilding

We first meant to replay the archive into a new folder. But a start must already replay from chunks when its snapshots are lost. So the rebuild only verifies and
copies: handovers, the table, a seal, a checkpoint and the ending. The votes go last, so a rebuild that is cut short begins again.

**What we got wrong: a commit is enough to go on from.** With the endings deleted and the loss accepted, four validators stayed in "starting". A leader extends a block only with its QC, and only voting
records hold those. A whole ending beside each seal would add a second or two of traffic to a cut of three seconds, at the peak. So a seal carries the first voting record whose QC is for a
commit at or above the cut, with the blocks up to there. In one run that was 9.9 MB beside a chunk of 202 MB, which is more than we expected. After a rebuild the same seal was stored again with 124 MB,
since only the newest record was left. A sound seal now stays. A validator that has no such record, as a guest has not, stores the seal without one.
[A review](review-of-the-archive.md) found that this could halt the network, and replaced the record with rule L9.

**What we got wrong: replay can read as clients do.** From a bucket, on starved cores, 300 blocks of 6.5 MB took 21 to 30 s, and one validator of seven gave up. Replay now fetches each chunk whole. We have not timed that.

## The marker

A bare mount point takes objects and gives them back. The old rule stored nothing without the operator's marker, so by default nothing was archived. Letting the package create the marker would put it under
the mount point. So the marker now guards only deletion: the last read goes through one handle on the folder, in which the marker was seen.

## The trial

Four processes of a debug build on four busy cores, 15,000 transfers a second, default settings, one run. After 42 s all were stopped at once under load, and wiped.

| | |
|---|---|
| the stop, with an ending of 119 MB each | 2.1 s |
| from the start until all were ready, unaided | 11 s |
| read back from each validator | all 632,218 acknowledged transfers |
| the audit of one archive alone | 3.9 s |
| CPU of the archive's threads | 5.5 µs a transfer, of 68 |

Each chunk is written once and read twice: after its put, and before its local copy goes. We have not measured six copies at once against a distant store.
