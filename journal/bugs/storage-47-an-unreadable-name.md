# storage-47: an unreadable object kept the segment of its name from moving

**How it showed.** In the review of [storage-42](storage-42-an-object-that-never-reads.md), and then in a test. A restored folder met another backup's object, which always gave an error.
Its own segment of that number never left. With one thread that moves segments, no later one did either, so the disk would have filled.

**Cause.** A name is read before it is used, so that nothing is replaced (W13). An error there always counted as an outage.

**Fix.** A name counts as taken once 100 reads of it have failed in a row, each after the stamp could be read. The next version is used only if the archive says that it is free, or it holds the same bytes.

**Test.** `w5_an_unreadable_object_does_not_keep_a_segment_of_its_name_from_moving`, which failed before. It also covers reads that time out.
`w13_an_archive_that_gives_back_only_its_stamp_for_a_while_gets_nothing_twice` shows that a store that throttles gets no spare segment, and that a wiped validator can still take it up.

**Cost.** A store that fails for that long costs 24 bytes in `versions` and the catalog for each segment that was being tried, and a spare object if ours was there already. A restart begins the count anew.

**Review.** We found no way to replace an object, to lose the only copy or to be whole falsely. A name is written only after the archive has said that it is free, and the version is durable before the segment goes.
But the fix could keep a full disk full: [storage-53](storage-53-no-room-for-a-version.md).
