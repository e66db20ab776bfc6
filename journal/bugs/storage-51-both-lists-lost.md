# storage-51: a restored folder that lost `versions` and `moved-A-B` noted nothing

**How it showed.** [storage-44](storage-43-what-the-moved-list-vouched-for.md) left it. The folder read another backup's objects in the place of its own, and was whole until a sample or the slow scrub met one.

**Cause.** Only the list of moved segments said that `versions` had to be there.

**Fix (W13).** With an archive, any segment that is not in the data folder says so too. The versions then come back from the catalog, and all history is checked.

**Test.** `w13_nor_once_the_list_of_moved_segments_has_gone_with_it`, which failed before, and the planted bug `versions-missed-only-beside-the-list`.

**Cost.** A folder that has moved segments and has no `versions` checks all history once, and moves nothing until it has read the catalog. That is one from a build before storage-44, or one whose disk has had no free byte since its first move.

**Review.** By reading only, nothing found. No object is stored while the versions count as lost, and a folder that is wrongly taken for such pays one check.
