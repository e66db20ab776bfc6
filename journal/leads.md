# Leads that nobody has followed up

Tests from outside, and the authors of the fixes, left these. Each was seen once, or comes from reading.

## Recovering and upgrading

- A loaded validator's folder once audited as incomplete after a power cut, since a batch was missing. 142 audits after power cuts under load did not repeat that.
  Nor did any start in 150 simulated seeds with sudden power losses and full disks find signed results beyond a missing batch, which is what the audit goes by.

## Not tried since the fixes

A liar that signs, or validators with wrong clocks, against the new outboxes. A real S3 service.
