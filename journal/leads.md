# Leads that nobody has followed up

Tests from outside, and the authors of the fixes, left these. Each was seen once, or comes from reading.

## Recovering and upgrading

- A loaded validator's folder once audited as incomplete after a power cut, since a batch was missing. 142 audits after power cuts under load did not repeat that.

## Gaps in the fixes

These have no marked test.

- cashier-4: a stale SQLite log that an earlier release began has no stamp, so a backup that is restored beside it can still pay twice.
- payback-4: a connector of a33a3976 that ran on against the migrated PostgreSQL left a false "rejected". The upgrade's steps stop all copies first.

## Not tried since the fixes

A liar that signs, or validators with wrong clocks, against the new outboxes. A real S3 service.
