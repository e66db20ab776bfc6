# storage-43, storage-44: the list of moved segments vouched for other objects

**How it showed.** In the review of [storage-39](storage-39-another-backups-segment.md), and then in tests. In both, records were gone and no damage was noted.

- **storage-43.** A folder lost all its segments and runs, so its log began again at 0, but `moved-A-B` stayed. After the repair it lost a segment that had not moved, and indexed the old object of that number.
- **storage-44.** A restored folder lost the file `versions`. That looked like a folder that has never needed one, so it took the other backup's objects for its own.

**Cause.** The list names segments, and not objects. It is true only while their numbers and versions mean the same.

**Fix.** A start removes any part of the list that reaches beyond the log's end. And `versions` is saved before the list is, so a list without it means that it is lost. It then comes back from the catalog, and all history is checked.

**Test.** `w13_nor_by_the_one_that_had_its_number_before_the_log_lost_its_end` and `w13_nor_once_the_list_of_versions_has_gone`. The planted bugs are `moved-outlives-the-log` and `versions-never-missed`.

**Cost.** Every folder that has moved a segment has the small file `versions`.

**What was left.** A restored folder that lost both files looked like one from before there was a list: [storage-51](storage-51-both-lists-lost.md).

**Review.** Reading found no fault in this fix.
