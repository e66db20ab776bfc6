# storage-36: an index run left the data folder although the archive had lost its copy

**How it showed.** In the review of [storage-32](storage-32-whole-by-what-was-in-memory.md), and then in a test. The archive's copy of a run was removed, or had one bit changed. Later the validator deleted its own, and could no longer find those records.
It still called itself whole, and could have them back only from peers.

**Cause.** A run is copied early, and leaves once there are enough for a branch, which can be much later. Only memory, or the catalog, said that the copy was there. The slow scrub reads the local one meanwhile.

**Fix.** Each copy is read and checked just before its run leaves (W6). One that is lost is made again.

**Test.** `w6_a_run_leaves_the_data_folder_only_if_the_archive_still_has_its_copy`, and the planted bug `run-leaves-unchecked`.

**Cost.** Each run is downloaded once more.

**Review.** The reads hold only the lock of their own thread, so a hanging archive stalls neither commits nor a start. One copy that could never be read did stop the rest: [storage-41](storage-41-one-unreadable-copy.md).
