# storage-20: local snapshots could keep every shared one from being taken

**Seen** in a review of limits-9. When a snapshot takes about as long as the time between two shared ones, a local one was under way whenever a shared one was due.
The validator then had nothing to offer to a joiner.

**Fix (E13).** After a shared snapshot is skipped, no local one begins for 10 s.

**Test:** `e13_local_snapshots_do_not_keep_every_shared_one_from_being_taken`.

**Cost:** a restart in those seconds has more to replay.

**Left:** a local snapshot that takes over 2.5 s can still cost every second shared one. The last two shared ones are kept.
