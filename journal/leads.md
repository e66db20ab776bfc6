# Leads that nobody has followed up

Tests from outside, and the authors of the fixes, left these. Each was seen once, or comes from reading. None has a script that repeats it.

## Recovering and upgrading

- A member that catches up from genesis, without joining, may stop as forked on a history like that of recovery-9.
- A refilled member of version 1 converts to very long lists of checkpoints.
- A member that leaves erases its key before any archive has the handover. If over f leave and that handover is lost, only their backups make a quorum.

## Not tried since the fixes

Lying validators, wrong clocks and policies against the new outboxes. `signer set-up` on real processes, by anybody but its author. A loss among more than four members, or with coded history. A real S3 service.
