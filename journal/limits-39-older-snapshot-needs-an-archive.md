# limits-39: a validator that has lost its newest snapshot waits for an archive

**How it showed.** Wide seeds excuse a damaged validator from P6 while it starts and its archive is down. We took that excuse out, and seeds 62 and 75 of
`--wide archive,archive-outages,rot` had no receipt for 16 s, with four validators. In seed 75 one was cut off, one had ten damaged bytes outside its segments, and all archives were down.

**Cause.** W12 keeps only what a start from the newest snapshot replays. A start from an older one, or from genesis, needs archived blocks, and the peers had archived theirs too.

**Why it is a bug.** The excuse is right for P6, since two of four counted among the f. But a snapshot can be made again, and an archive that is out of reach should stop nothing but reads.

**It is open,** and we tried no fix. To keep the replay of the older snapshot would help against one damaged file. To join from the peers' state whenever no peer can supply the next block would help against all.

**Test.** `w12_a_start_that_has_lost_its_newest_snapshot_needs_no_archive` is expected to fail.
