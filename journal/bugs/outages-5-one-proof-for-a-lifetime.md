# outages-5: a validator that had joined from a snapshot could not send its blocks

**Seen** with a batch lifetime of 300 s: a reply of 32 MB, where links carry 16. The validator said that it was whole.

**Cause.** A join stored all the snapshot's blocks under its one proof, and a reply must run on to a proof.

**Fix.** A join stores only the newest 4 MiB of them. The refill brings the rest, with proofs among them.

Storing only the snapshot's own block also works. But then every joiner's next snapshot waits for the refill, also with the default lifetime, whose blocks fit in 4 MiB.

**Test:** `e14_a_joiner_has_proofs_among_its_blocks_however_many_its_snapshot_holds`.

**Cost:** with a long lifetime, a joiner's first snapshot waits for that part of the refill.
