# history-1: a lost file of the archived checkpoint was never stored again

**How it showed.** A test of storage and coded history from outside found it. One object under `state/` was removed from each coded archive. All members stayed whole, and stopped with status 0. After a wipe none could start, and none of 2,000 receipts could be read.

**Cause.** No review, scrub or stop looked at `state/`. With coded history, the chunks before that checkpoint are gone, so a rebuild cannot fall back on genesis. The sweep did read those files, but only logged a failure.

**Fix.** Reviews, stops and the sweep take [the inventory](../what-a-rebuild-needs.md), and read the base. The archiver stores a lost file again if the data folder has it, and otherwise its newest sealed checkpoint. Until then the member is not whole. The sweep also looked for its base only after the archive had stored something, so the first coded copies stayed until the next cut. It now looks when the count of coded cuts rises too.

**Tests.** `a6_whichever_object_is_lost_a_coded_member_gets_whole_with_an_archive_that_rebuilds`, `a6_a_stop_replaces_a_base_that_no_review_has_found_broken`, `w18_no_copy_goes_while_the_archive_could_not_rebuild`, and on real processes `a6_clean_stops_leave_archives_that_rebuild_whatever_those_had_lost`.

**Cost.** Each review reads up to 256 MiB more from the archive, and each stop up to 64 MiB. A loss can cost the upload of one checkpoint.

**A false alarm.** The script that found this went on failing now and then. It wanted each lost object back, even one that had left the data folder and that the newer checkpoint does not name. It now asks that the newest checkpoint lack nothing, and still fails on b1e7e849.
