# members-4: after a move on an early network, its history is called false

**Found by** a test of members' procedures from outside.

**How it showed.** On eaedd3b a member moved to a clean machine while an admission waited. The audit exited with 7. Step 1 of the upgrade said "Converted and checked", and step 3 failed at every member.

**Cause.** Replay voided the mover's declaration, which that build had kept, and so missed a handover. The conversion compared only blocks' results, and ran past the epoch's end.

**Fix.** We compared all of that build's rules of governance with ours. Early epochs follow it in three more:

- A mover's declaration stays.
- A member's pending keys may declare for an amendment. A new machine did that by itself, so this too took only plain use.
- Parameters are judged by the fixed ranges alone.

The last two were documented as reasons why a conversion stops. The conversion also stops at a stored handover that replay does not give.
A conversion that has run past one is called abandoned, where the message of a forked folder would have told the operator to empty the archive.

**Test.** `upgrade_verdicts::an_early_history_is_replayed_by_the_early_rules_of_governance`, on `samples/old/eaedd3b-moves`, in which the real build did all three.

**Cost.** The pending declarations are part of a checkpoint. Take an early network on which such a move met an amendment that took effect at the same block either way, or never, and which b1e7e849 then upgraded.
Its checkpoints from the move to that amendment's end lack the declaration, and a replay from before the move makes others. Blocks and results are the same. We did not build that case.
