# The bytes of coded history

[The log's rules](../docs/spec/coding.md) say who keeps which pieces, and when a copy may go. This is about the pieces themselves: their layout, reading them among
33 liars within 5 s and 2 MB, and what else must hold before a copy is deleted.

## Layout

An old receipt reads about 20 pages, in a dozen places of two chunks: the id's and the transfer's. Liars may hold all 20 plain pieces. These options were computed, not built:

| option | a receipt that must be decoded | a long read |
|---|---|---|
| a piece is a contiguous twentieth of the chunk | 20 pages × 20 pieces × 4.7 kB = 1.9 MB, with no spare | 20 times its length if one holder fails |
| a piece is a file of pages, like a chunk | each page brings 8 kB of hashes, not 0.6 | |
| **a piece has one page of each row of 20, under a binary tree** | one decoding gives 80 kB of neighbours: 1.2 MB | its own length, whoever answers |

A path beside every page would add 15% to the storage. One for each 16 rows adds 0.8%, and one read of 64 kB still serves any page.

## No table of roots

The first design put a root for each chunk in a table that joiners fetch: a gigabyte after ten years. It is not needed. Honest members all claim one root, so a reader groups slices by their claim, and
decodes the first 20 under one. The chunk's hash judges the result, and a false page convicts all its senders. This also works when only 20 honest pieces are left, where f+1 votes on a root would not.

## Reading

Two chunks of 274 MB, 100 holders in simulated time, honest ones 50 to 330 ms away, and a reader that knows nothing about them. The worst of 13 placements of the liars and eight tactics
(`CHUNK_BLOCKS=137 cargo test -p tidewater-history w19_among -- --nocapture`):

| change | no liars | 33 liars |
|---|---|---|
| 11 spare pieces, but only **one** chunk | 2.4 s, 1.2 MB | 4.0 s, 1.9 MB |
| two chunks; a page and its hashes are asked for together | 2.2 s, 0.67 MB | 3.5 s, 2.2 MB |
| 8 spare pieces; 6 | 0.61; 0.57 MB | 2.12; 2.08 MB |
| dissenters are forgiven when a liar is convicted | | 2.04 MB |
| unreliable members are not asked while reliable ones are only busy | | 2.04 MB; mixed liars fall from 3.3 to 2.8 s |
| 5 spare pieces | 0.55 MB | 2.2 MB |
| a dispute doubles the goal only once nothing is awaited | 2.3 s, 0.55 MB | **3.5 s, 1.6 MB** |

The first test passed only because it forgot that an id lies in another chunk than its transfer. The next guess, that spare pieces were the waste, was wrong too: it was asking for 40 pieces at the first dissent.
One holder for each page is cheap, but a liar who answers just in time would make a dozen round trips take 5 s. So a chunk gets 0.8 s of that, and then whole rows. The bound is measured against these tactics, not proven.

## Before a copy goes

- **A chunk is coded twice.** A flipped bit in one pass would give a piece that passes every later check, under a root that nobody shares.
- **Pieces are written to the marked archive only,** so a bare mount point never counts.
- **The chunks after the newest archived checkpoint stay,** and that checkpoint's files are read back first. Otherwise a network whose data folders are all wiped could not start: a replay has no peers yet.
- **Nothing goes at or after a cut that is in doubt.** At first the sweep ran ahead of a refill. Its read-back stopped it each time, but it raised the alert.
- **No progress is stored.** A start lists its pieces, as it lists chunks. A stored count could outlive the archive that it describes.

Checkpoints, signposts, seals and handovers stay whole. The first two add four copies' worth to the pieces' five among 100 members. Thinning old checkpoints would need a count of who shares each file, and a second kind of deletion.

## What it costs, and what is not built

With seven validators of a test build on four cores, and chunks of 35 MB, the coder took 2.7 s of CPU for about 380 MB. Two wiped members each rebuilt their pieces of 360 MB in 18 s. No release build or real link was measured.

Peers do not share the work of a rebuild: whoever lacks a piece fetches the whole chunk. So a newcomer receives all history, as it does without coding, and an amendment that deals new pieces to more than f members waits for that.
Copying a piece from its former holder would take a twentieth of the bytes, but needs a root that is trusted without the chunk. That is the next step.

[The run with 16 validators](../results/coded-history.md) is the end-to-end check. Its small form once failed in an audit, and the message was not kept. Reading the code gave two causes, both mended:
pieces that came late were reported as a failed disk, which an auditor does not wait for, and an audit of archives ignored the full copies of members that had yet to code.
Five later runs of the small form on overloaded cores all passed. That confirms neither cause.
