# Leads that nobody has followed up

Tests from outside, and the authors of the fixes, left these. Each was seen once, or comes from reading.

## Recovering and upgrading

- A loaded validator's folder once audited as incomplete after a power cut, since a batch was missing. 142 audits after power cuts under load did not repeat that.

## Gaps in the fixes

These have no marked test.

- By reading, undone blocks can return before version 6: if a member that never accepted the loss rebuilds from an undone archive, if its objects are copied late into a current archive, or if the accepting member's clock is behind those blocks.
  G18 leaves only the time between that loss and the raise, in which this build takes no payment that could be lost. A restored member could still give undone receipts then. The upgrade's steps say to raise the version before any restore.

## Under load

- While links were reset at 15% of reads and f were down, 13 transfers expired at a validator that had taken them, and that paid two later ones.

## Not tried since the fixes

A liar that signs, or validators with wrong clocks, against the new outboxes. A real S3 service.
