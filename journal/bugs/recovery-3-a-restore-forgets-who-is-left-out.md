# recovery-3: a restore forgot who is left out

**Found** as a lead that earlier tests and fixes had left.

**How it showed.** In version 5, three members went on without the fourth. One was restored, with its archive, from an image of before `accept-loss`. It took the abandoned blocks from the fourth, and gave a void receipt.

**Cause.** [loss-3](loss-3-a-wipe-forgets-who-is-left-out.md) put the names in the data folder and the archive. An image takes back both.

**Fix.** The signer is never restored, so it keeps them too, in `signer.left-out`. It takes them only while its mark is lost or blank, and tells them until the mark leaves that epoch. Each start asks.

**What remains.** A start does not wait for a signer that is away: [rescue-3](rescue-3-a-restored-member-starts-before-its-signer.md).

**Test.** `h11_a_member_that_is_restored_from_before_the_loss_still_leaves_the_other_out`.

**Cost.** Two new requests, so `accept-loss` needs a signer of this release. A signer that hangs delays a start by a few seconds.
