# Leads that nobody has followed up

Tests from outside, and the authors of the fixes, left these. Each was seen once, or comes from reading. None has a script that repeats it.

## Paying


## Reading

- Each new connection from loopback counts as the most modest client. Beside such strangers, 17% of a light token's tries were paid.

## Recovering and upgrading

- A second signer that is made from an image from before the upgrade can fork the log. One with neither `genesis.json` nor a mark can be made to erase its key.
- Before version 6, a member forgets `--without` if it is restored from before the loss. The holder of a lost handover can harm the quorum if it returns before the new epoch.
- A stop exits with 0 if an old chunk is missing from both the data folder and the archive.
- A member that is left out of a recovery of under 5 s says `behind`, and goes on calling undone payments applied.
- A stop may archive onto a bare mount point that has the validator's folder from a first start. A member in `forgot` after a failed rebuild stops with 0.
- A member that has yet to learn of its change of keys may answer `/whole` after `governance wait`.
- If b1e7e849 has upgraded an early network on which a member moved during an amendment that then lapsed, a replay gives other checkpoints.
- With all archives unmounted at step 4 of the upgrade from version 1, validators stayed in `starting` until they were restarted.
- A conversion that was killed in its first moments made `audit --config` fail for sound old files.
- b1e7e849's `governance status` cannot read a pending amendment of version 6, and blames the validators.
- A refilled member of version 1 converts to very long lists of checkpoints.

## Not tried since the fixes

Lying validators, wrong clocks and policies against the new outboxes. `signer set-up` on real processes, by anybody but its author. A loss among more than four members, or with coded history. A real S3 service. The gateway's pacs.002 against its schema.
