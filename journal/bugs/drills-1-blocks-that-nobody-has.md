# drills-1: a recovery never ended if the furthest member had been catching up

**Found by** drills of the operator's procedures from outside.

**How it showed.** One member had just returned from maintenance when the others lost their folders. It had commits without their batches, or a certificate without its blocks. All four said `starting` for good. Going without it undid 4,800 payments that it held.

**Cause.** The roll call took what a member knows of for what it holds, and nothing could cut a log back.

**Fix.** `/ready` now says that blocks are lacking. `accept-loss --drop-incomplete` cuts the write log back to the last commit that is all there, and the voting log to the last record whose certificates prove only blocks that are there.
It rewrites the segments, so no format changes. It stores a new ending, and empties those beyond it, or a later rebuild would bring the blocks back.

**Why the operator must ask.** One member may have the blocks and another their batches. If each cut back at once, that would undo payments which a run together saves. No member can know alone that the others have nothing more.

**Tests.** `s11_the_members_can_give_up_certificates_whose_blocks_nobody_has` and `s11_the_members_can_give_up_blocks_whose_batches_nobody_has`. With the option, the drill kept every sampled payment in both forms.

**Cost.** A commit that came by catch-up has one proof for many blocks, so its complete first blocks go with it: [rescue-1](rescue-1-held-blocks-go-with-their-commit.md). If a cut lies among those, the command refuses, and the member goes by its archive.
