# storage-16: a damaged `inherited` or `versions` file stopped every start

**Seen** by reading, and probably in two simulated restores that mixed the files of two folders. With both copies damaged the folder was refused, although
the catalog repeats what they say. Worse, if `inherited` was simply gone, the next catalog left the old archive out.

**Fix (W9, W13).** The validator starts without the file, and notes all history for a scrub. It copies the file back as soon as it has read the catalog.
Until its versions are back, nothing moves to the archive. What the catalog cannot give comes from peers.

**Tests:** `w9_what_was_inherited_comes_back_from_the_catalog`, `w13_lost_versions_come_back_from_the_catalog_before_anything_moves`.

**Cost:** none in normal running.

**What that left.** A `versions` file that was gone, and not damaged, went unnoticed: [storage-44](storage-43-what-the-moved-list-vouched-for.md) and [storage-51](storage-51-both-lists-lost.md).
