# A review of the signer

The promise of [the signer](signer.md): any number of validators can be restored or run twice, without a fork or a wrong answer.

## What held

`Mark::after` is enough against forks, by reading. The proof of one log uses only S0 to S3, and one copy of those rules sees every pledge of every twin, in every epoch.
Results that are signed ahead leave only with a signed commit vote. Seals, handovers and "expired" speak of final blocks, so twins agree on them.
Twins can sign two proposals, which costs a round. While a mark is lost, each twin's fence is from after that loss.

Four validators and four signers, as eight processes, were all killed and started again: together, signers first, and validators first, three times each.
The first receipt came after 1.1 s each time, and as soon after all signers had been frozen for 8 s. That was on loopback with development builds, and a kill keeps the page cache.

## What was found, and mended

| fault | mend |
|---|---|
| A twin or a memory image answered polls (C9) from its old state until it next heard of its mark: up to 0.5 s, or 5 s on a dead link. So a stale balance could be signed as the latest. | A validator reads its mark after a question has come, and before it answers. Questions share one reading. A lease would have saved that round trip, but an image has no clock that it can trust. |
| One request of a validator reset a sound mark. | Only a lost mark is reset, and the request names the loss. `signer give-up-mark` makes it lost, on the signer's machine. Deleting the file would do too, but would forget the epoch. |
| One request erased any key. | It must carry a handover that a quorum of the key's committee signed. The first attempt checked every proof of possession as a founder's, and so erased nothing after the first change of members. It also let a retired link key ask, whose thief could make up a committee. |
| Any entry could move the mark to any later epoch, for good. A guest's late entry (S9) would silence its member. | The epoch must be the anchor's. Only a lost mark takes the next one. |
| `governance apply` and a clean machine got no signer unless asked, so more than f twins could fork by default. | They always get one, as founders do. |
| `signer set-up` could not be run again after a crash, and its error tempted the operator to delete the folder with the only key. | It finishes what it began. |

Two tests of the old mark file had gone without a successor, and are back: the pinned format, and the later of two sound slots.

## What remains

- The signer takes its validator's word for who the committee was, and for results. Sending it the whole chain would not stop a thief of `validator.key`, who can found another network with the same key. Erasing was [mended later](bugs/epochs-70-a-signer-believes-a-thief.md).
- An upgraded validator that skips `signer set-up` is unguarded against twins, memory images, and an image from between `accept-loss` and its next start. Nothing on one machine can mend that.
- A wiped validator needs `trusted_handovers` if the chain to its mark's handover exceeds one greeting, about 8 MB.
- For a while the simulator read the mark in no time, so that polls kept their timing there. That hid a failure, and [was undone](bugs/ordering-12-stretched-patience.md). With a round trip of 0.5 ms, seeds took other courses, and two tests failed. In `leaders_that_stretch_the_patience_drag_only_for_a_while`
  a late transfer took over 1.5 s, which looks like ordering-12. In seed 0 of four validators without handovers, a wiped validator was still refilling, in parts of 4 kB, when the check gave up.
  The first is not mended. The second is: single pages had always gone first, and now take turns with the largest part.

Reconnects, the greeter's pin and the signer's port were only read. A slow signer under full load was not run.
