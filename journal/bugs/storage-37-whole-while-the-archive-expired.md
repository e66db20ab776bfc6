# storage-37: a validator stayed whole while an archive without its stamp lost the rest

**How it showed.** In the review of [storage-32](storage-32-whole-by-what-was-in-memory.md), and then in a test. The archive lost its stamp first, as a bucket does that lets old objects expire. The validator read all history there, and rightly called itself whole.
Then the other objects went. The samples and the slow scrub met that loss, and the validator still called itself whole, and fetched nothing. Only `scrub.max_age_s` would have ended that.

**Cause.** While the archive is missing, what a read lacks is not noted as damage, since a sweep fetches it all (W11). That held even after the sweep had ended.

**Fix.** Once it has ended, what the samples and the slow scrub find lacking is damage again.

**Test.** `w11_a_loss_is_found_in_an_archive_that_could_be_read_without_its_stamp`, and the planted bug `salvaged-for-good`.

**Cost.** None. Until the next sample the loss is unknown, as any is (limits-11).

**Not chosen.** To read nothing from an archive without its stamp. If every validator's bucket lost it, history that is still there would be out of everybody's reach.

**Review.** Reading found no fault in this fix. A search of the other inputs to "whole" found [storage-40](storage-40-an-emptied-object-indexed-again.md) and [storage-42](storage-42-an-object-that-never-reads.md).
