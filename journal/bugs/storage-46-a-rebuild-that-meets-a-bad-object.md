# storage-46: the rebuild of a lost run stopped at an object that always gave an error

**How it showed.** In the review of [storage-42](storage-42-an-object-that-never-reads.md) and [storage-50](storage-50-whole-without-an-index.md), and then in a test.
A run is lost, the archive has no copy of it, and one segment under it gives errors. The start never became whole. No segment moved either: [storage-48](storage-48-a-stalled-rebuild-held-every-segment.md).

**Cause.** The rebuild went from the newest segment to the oldest, and took every error for an outage. The start's sample waits for it.

**What would not do.** To count the segment as lost after 100 failures. It then gets an empty run for good, and its records are absent, so W16 does not limit their repair.
A store that throttles would make the validator give up one sound segment after another, perhaps the only copies.

**Fix (W10).** A segment that fails just after the stamp could be read is passed over, and tried again in the next round. So all the others are indexed.
After 100 rounds all history is checked. The segment's records are still only out of reach, so they are fetched within W16. Once that check has ended, history no longer needs the segment, and it counts as lost.
A check covers only executed blocks, so it first waits until the newest block in the index has been executed. A run that is lost meanwhile begins all this anew, and so does a restart. No object is changed.

**Test.** `w10_a_lost_run_is_rebuilt_although_an_object_under_it_can_never_be_read` and `w16_that_rebuild_fetches_only_what_the_object_held`, which failed before.
`w10_that_rebuild_gives_up_no_segment_that_may_be_the_only_copy` and `w10_nor_does_the_next_rebuild` catch the three planted bugs `segment-given-up-*`. It was not run with a real store.

**Cost.** Two checks of all history, during which the validator is not whole. The second is that of any lost segment. An error that lasts for 100 rounds and ten minutes more, and then passes, costs the first.
A rebuild reads the stamp before each archived segment.

**Review.** The wait for the newest block was not enough: [storage-54](storage-54-given-up-ahead-of-execution.md). With each archived segment in turn as the bad one, no answer was wrong or lacking: `w10_a_segment_that_is_given_up_changes_no_answer`.
The fix had also made `w10_that_rebuild_goes_on_once_the_object_can_be_read_or_is_removed` looser: it passed even if the object stayed unreadable. It has its peer and its old rounds back, and now fails in that case.
