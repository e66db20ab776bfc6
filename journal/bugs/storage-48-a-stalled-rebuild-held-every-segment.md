# storage-48: while a rebuild waited, no segment left the data folder

**How it showed.** In a test of what [storage-46](storage-46-a-rebuild-that-meets-a-bad-object.md) costs. The validator kept 21 segments where it should have kept 7, so its disk would have filled.

**Cause.** Each snapshot asks the index which segments a start would replay (W12). If any part of the index was lacking, all were kept.

**Fix.** A part that covers only segments below the first local one is ignored there. Those have left already, so nothing could keep them. A gap among the local segments still keeps all.

**Test.** `w12_segments_still_move_while_that_rebuild_waits`, which failed before.

**Cost.** None that we know of.

**Review.** The fix only lets a segment become due. It still leaves only after its copy has read back, so no copy is lost, and nothing here says "whole".
But one local segment below the bad object still kept all of them, and several threads move segments out of order. The rule now asks whether the index lacks any local segment,
and the rebuild [gets past the object](storage-46-a-rebuild-that-meets-a-bad-object.md) to that one. `w12_so_does_one_that_lies_below_the_bad_object` failed before.
