# storage-50: a start that had lost its index was whole without having read anything

**How it showed.** The rounds of random damage that found [storage-39](storage-39-another-backups-segment.md) once had a validator answer "behind" for old history, while `/whole` said 200 and the audit was sound.
We repeated such rounds 474 times, on networks of four real validators under load. One answered "behind" while whole: a changed byte that nothing had read, which is limits-11, and it stopped being whole at once.
Then we delayed each opening of an archived object by 30 ms, and removed the oldest index run with its copy. Two rounds of four now looked like the first case. Its logs are gone, so we cannot prove that it had this cause.

**Cause.** A read is "unavailable" while the index is rebuilt, and the start's sample passes over what is out of reach. So the sample read no archived block, and the history was whole for all of the rebuild.
If the index was copied back from the archive, nothing read the segments at all, and the loss of the oldest objects stayed unknown until a later sample.

**Fix (W15).** The sample waits until the index is back, unless the archive is missing (W11).

**Test.** `w15_a_start_that_has_lost_its_index_reads_its_sample_once_that_is_back`, which failed before, and the planted bug `sample-without-an-index`. With the fix, three such rounds gave no "behind" while whole.

**Cost.** Such a start is not whole until its index is back, and so not while its archive is down either.

**What was left.** A run that turned out to be damaged after the sample was rebuilt while the validator stayed whole: [storage-52](storage-52-whole-during-a-rebuild.md).

**Review.** The wait ends once the objects can be read again. It never ended if one of them could not: [storage-46](storage-46-a-rebuild-that-meets-a-bad-object.md). The fix stays, since that validator does lack history.
