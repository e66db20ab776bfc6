# storage-80: a chunk that is lost everywhere was not made again

**How it showed.** In [the review of trimming and repair](../review-of-repair.md). If a chunk is lost at every validator after its cut, and is in no archive, reads of that history answer "behind".

**Cause.** Repair only copies chunks, from the archive or from peers. Nothing makes one again from the write log.

**Cost.** That history cannot be read. Its blocks and batches stay, because the log is not trimmed past a chunk that does not read back (W12). So the log grows.

**Fix (W17).** A chunk holds each entry's outcome and links, so making it takes the state before its cut. That checkpoint now stays while the chunk is in doubt.
If nobody supplies the chunk, the validator restarts itself, executes that cut, and then loads its newest checkpoint. Members draw turns for it, since a quorum that restarts together pauses payments. Two may draw the same.

We rejected a second ledger, for which the memory plan has no room, and outcomes in the write log, which add 5% to its bytes for a case that needs every disk to fail.
A disk that is short of space does not keep that checkpoint. A chunk that is lost everywhere after the log was trimmed is lost.

**Tests.** `w10_a_chunk_that_everyone_has_lost_is_made_again_from_the_log` now obeys the restart that it is asked for. `w17_the_checkpoint_before_a_lost_chunk_stays_until_that_is_made_again`.
