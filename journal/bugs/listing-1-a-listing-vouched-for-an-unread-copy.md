# listing-1: a stop exited with 0 although the archive's copy had just failed to read back

**How it showed.** A review of 8891cfde damaged one byte of a chunk of 182 MB on its way into the archive, on a real process. A SIGTERM during the read-back, or just after its warning, gave status 0.
That status allows a wipe. The rebuild after one stuck at block 143 of 1,213. 5a038357 does the same.

**Cause.** A copy gets its name before it is read back. Only the archiver's plan remembered that the read had not passed, and a stop makes a new plan. That took the name in a listing for a sound copy. A stop's own sample is 64 MiB, less than one chunk.
The test of 8891cfde kept one archiver throughout, and so missed it.

**Options.**

| option | why not, or why |
|---|---|
| Hand the plan's doubts to the stop. | A crash still forgets them. |
| Read every chunk beyond the archive's newest seal. | It covers crashes, since a seal follows its chunks' reads. But a stop could read a backlog of 4 GiB again, and it misses a bad second copy of a sealed chunk. |
| Read a draft before it gets its name. | A bucket has no drafts. |
| **Both of the first two.** | The process remembers how each chunk's last try ended. Where it has made none, the archive's seal decides. |

**A second hole.** The review then broke that fix with a hard link, which was sealed after only a sample. A bad write, a crash, a start and a quick stop gave status 0 again. A link is now read in full like a copy, and the rule for unread links is gone.
`a1_no_stop_is_clean_while_a_moved_chunk_has_a_bad_page_that_no_sample_reads` has the case with the crash, which failed before.

**Tests.** `a1_a_listing_does_not_vouch_for_a_copy_that_has_not_read_back_before_a_stop_or_a_crash`, and `a1_a_listing_does_not_vouch_for_a_sealed_copy_that_was_found_damaged_before_a_stop` for damage that a deletion's read finds. Both failed before.

**Cost.** A start lists the seals, and reads the archive's chunks beyond the newest, which are usually one or two. A validator without local room reads each chunk twice, not once.

**What is left.** After a crash, a copy under the seal counts as sound until a review or a deletion reads it. That is also so for a copy that rots later.
