# Leads that nobody has followed up

Tests from outside, and the authors of the fixes, left these. Each was seen once, or comes from reading. None has a script that repeats it.

## Recovering and upgrading

- A loaded validator's folder once audited as incomplete after a power cut, since a batch was missing. 142 audits after power cuts under load did not repeat that.

## Under load

- While links were reset at 15% of reads and f were down, 13 transfers expired at a validator that had taken them, and that paid two later ones.

## Not tried since the fixes

A liar that signs, or validators with wrong clocks, against the new outboxes. A real S3 service.
