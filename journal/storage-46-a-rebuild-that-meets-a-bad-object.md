# storage-46: the rebuild of a lost run stops at an object that always gives an error (open)

**How it shows.** In the review of [storage-42](storage-42-an-object-that-never-reads.md) and [storage-50](storage-50-whole-without-an-index.md), and then in a test.
A run is lost, the archive has no copy of it, and one segment under it gives errors. The start never becomes whole. No segment moved either, which is mended: [storage-48](storage-48-a-stalled-rebuild-held-every-segment.md).
By reading, the catalog stands still too, and a run that is dropped after the start's sample leaves the validator whole until a reader has failed 100 times.

**Cause.** The rebuild goes from the newest segment to the oldest, and takes every error for an outage. The start's sample waits for it.

**Test.** `w10_a_lost_run_is_rebuilt_although_an_object_under_it_can_never_be_read`, which is expected to fail.
`w10_that_rebuild_goes_on_once_the_object_can_be_read_or_is_removed` shows the operator's way out.

**Why it is open.** The small fix is to count the segment as lost after 100 failures. But it then gets an empty run for good, and its records are absent, so W16 does not limit their repair.
A store that throttles during a rebuild would make the validator give up one sound segment after another, and fetch them onto a disk from which nothing can leave. That is worse than the bug, so it was not tried.

**What would mend it.** The rebuild passes over such a segment, and leaves it "out of reach". It counts as lost only once a check of all history has fetched what it held, within W16.
