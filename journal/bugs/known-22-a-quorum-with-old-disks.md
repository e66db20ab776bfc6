# known-22: a quorum with old disks took up to 64 s to give receipts

**Still open.** No fix was tried. [Runs from outside](../../results/promise-runs.md) found it in protocol version 3: five of seven came back with disks that were 26 s old, and receipts resumed after 64, 23 and 14 s.

**Cause.** Two peers are too few to vouch for a checkpoint, so the five fetched every batch from those peers' buckets. That rule stands.

**No test.** The same fault took 3.7 s at 52f5ae93. Two later runs, with archives in folders and about 29,000 transfers of 2 kB missed, took 1.7 and 2.6 s. Older disks or slower buckets may well bring the wait back.
