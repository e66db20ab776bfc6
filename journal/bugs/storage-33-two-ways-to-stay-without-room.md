# storage-33: two ways in which a nearly full disk did not make room

**How it showed.** In the review of [limits-39](limits-39-older-snapshot-needs-an-archive.md) and [storage-27](storage-27-small-batches-hid-a-full-disk.md), and then in tests.

- After a start, all old segments stay until the next snapshot, while twice the reserve is free. If that snapshot needed more room, each waited for the other.
  A failed snapshot gives its room back at once, so only the archiver's luck or a fuller disk ended that.
- A try at a snapshot could have a small batch refused. That took the place of the large refusal, so the disk no longer counted as full once the try had failed, and the 30 s of W12 began again.

**Fix.** A snapshot that lacks room lets the older replay go. The largest refusal is remembered, and not the last.

**Tests.** `w12_the_replay_to_fall_back_on_does_not_keep_out_the_next_snapshot`, `w12_or_if_those_are_refused_for_a_moment_as_well`.

**Cost.** From a refused snapshot until the next, the loss of the newest needs the archive or a peer, as on any nearly full disk.

**Review,** by reading. Only the older replay is given up, and the next snapshot sets it anew. The reworded `full-only-below-the-reserve` is the same fault as before, and is caught. Nothing was found.
