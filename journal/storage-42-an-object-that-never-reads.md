# storage-42: an object that always gives an error is never repaired (open)

**How it shows.** In the review that found [storage-41](storage-41-one-unreadable-copy.md), and then in a test. The archive answers, but gives an error for one segment, as a folder with a bad sector does.
The slow scrub waits at that block, no damage is noted, and nothing is fetched. The history counts as whole until `scrub.max_age_s` has passed.

**Cause.** Only an object that is absent, short or changed counts as lost. Any error counts as an outage, and the archive's client hides which error of the disk it was.

**Test.** `w10_an_object_that_the_archive_can_never_read_is_fetched_from_peers`, which is expected to fail.

**What would mend it.** An object that has failed for some minutes, while the stamp could be read, counts as lost. The danger is a store that fails in part for an hour: the validator would then fetch all that history again.
So it needs a limit like that of W16. This has not been tried.
