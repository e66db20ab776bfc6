# A review of the upgrade

It asked two things. Does all that `0ee91255` stored open? Do programs that follow its documents still work?

## What it found

| finding | cause | now |
|---|---|---|
| A network could halt for good before the handover. | The changelog said to run `signer set-up` on one validator after another. The old program cannot read the resulting files, and the new one never votes in version 1. | The command refuses before the handover, and the steps say when to run it. |
| After a start that came too early, the old program refused its key file. | The new one had erased a retired key, which changes the file's format. | Nothing is erased in version 1. Only a live run checks this, since no sample has a retired key. |
| The network could halt after the handover. | A member that missed the end lost its intact mark. If another restarted without a signer, two of four had forgotten. That was the intermittent failure of `a_halted_network_carries_on…`. | It restarts when peers send the handover, and carries its mark over. The steps put the signer before the first start. |
| A disk image from the pause could vote from the handover on, months later. | Its old mark shows no sign of being a copy. | An old mark counts for a day. Within that day nothing can tell, so the steps say to destroy such images. |
| Payments could be dropped: kill `localnet` after it has ended the log, run the old program, and then start `tidewater node`. | A conversion was never compared with what the old files gained later. | Each run first compares its last block. |
| The old ceremony started nothing. | Nobody ran the signers. | See below. |

## Signers for the old ceremony

| option | why not |
|---|---|
| Run the folder `signer` where it lies. | A `cp` restore would fork again, under default settings. |
| The same, but believe the mark only at the first start. | A copy from before that start looks the same. And a restart of all would halt. |
| Move the folder elsewhere on the machine, in any network. | An image of the machine would fork. |

The last is done only if every founder is on loopback. Such a network has one machine, like `localnet`. A real one needs its signers, as the changelog says.

## What held

The real old program founded a network of four by its ceremony, with the package's `node.toml` and layout. It had two handovers, a moved archive and a wiped member.
Each conversion was killed three times or more, and each first start seven times. The member that missed the end was needed for the quorum.
All 48,800 receipts, the balances, a statement and the audits held, also after the old files were deleted. One archive passed an audit alone.

`localnet` was killed at seven steps, and the old program was run in between. Five resumed with every receipt. The two inside the signer's set-up stopped at its half-made folder, which [is mended](review-of-the-signer.md).

| of `0ee91255`, against this build | result |
|---|---|
| Python tests; Java client tests | 150 and 86 pass |
| the guide, with the old gateway settings | runs; so do its `tidewater` commands with the old program as the client |
| the Rust example and the client's doc example | unchanged |
| options of both programs | none is gone |
| `node.toml` | only `snapshots.interval_mb` has lost its meaning |
| `governance.md` | runs, until it raises the version to 2, which a new network has |
| the gateway's tests | do not compile, because the example's own record `Bank` has two more fields |

## Not examined

A real S3 service, the package under `dpkg` and systemd, bad sectors, power loss during the renames, and early networks beyond their sample.
