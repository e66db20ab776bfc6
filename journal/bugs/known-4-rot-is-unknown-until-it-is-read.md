# known-4: a copy that has rotted counts as whole until it is read

**How it showed.** By reading [the review of old history](../review-of-old-history.md).

**Mended.** The objects that a rebuild needs were looked at once an hour, or never. Each review now lists all of them, and reads the seal, the newest handovers and 256 MiB of the base.
It also lists the archive's copies of local chunks. If the scrub finds such a copy spoiled, history is not whole until it is stored again. Reviews read `identity` too, and one that cannot go on ends "whole".

**No fix exists for the rest.** Take two runs that differ only in one bit, which flips after its last read. The validator sees the same in both until it reads that bit again, so it gives the same answer.
It could only never say "whole". The delay can be no shorter than the history's size divided by the rate of reading: 83 TB take a day at 1 GB/s. `scrub.max_age_s` and `scrub.readers` choose that rate.
We considered ending "whole" for a late scrub above 83 TB too. All members would pass that size together, and then none could take a turn or amend anything.

**What it says now.** `/whole` [names the time](../dated-answers.md) since which all was read, and fails when that is too long ago, at any size. Turns keep the old test. The rest stands among the assumptions of the promises.

**Tests.** `w15_a_copy_that_has_rotted_is_whole_only_as_of_a_time_before_that`, and `w15_whole_says_since_when_all_was_read_and_a_caller_can_ask_for_less`.
