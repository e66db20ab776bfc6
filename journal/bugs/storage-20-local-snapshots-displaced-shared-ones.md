# storage-20: local snapshots could keep every shared one from being taken

**Seen** in a review of limits-9. When a snapshot takes about as long as the time between two shared ones, a local one was under way whenever a shared one was due.
The validator then had nothing to offer to a joiner.

**Fix (E13).** A local snapshot that is still reading the ledger when a shared one falls due is given up.
Our first fix only let no local one begin for 10 s after a shared one was skipped. That could still cost every second shared one.

**Tests:** `e13_local_snapshots_do_not_keep_every_shared_one_from_being_taken`, `e13_a_slow_local_snapshot_costs_no_shared_one`.

**Cost:** the work on that local snapshot is wasted, and a restart before the shared one is finished has more to replay.
