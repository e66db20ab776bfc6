# storage-48: while a rebuild waited, no segment left the data folder

**How it showed.** In a test of what [storage-46](storage-46-a-rebuild-that-meets-a-bad-object.md) costs. The validator kept 21 segments where it should have kept 7, so its disk would have filled.

**Cause.** Each snapshot asks the index which segments a start would replay (W12). If any part of the index was lacking, all were kept.

**Fix.** A part that covers only segments below the first local one is ignored there. Those have left already, so nothing could keep them. A gap among the local segments still keeps all.

**Test.** `w12_segments_still_move_while_that_rebuild_waits`, which failed before.

**Cost.** None that we know of.
