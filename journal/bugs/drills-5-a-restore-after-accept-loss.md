# drills-5: a restore after `accept-loss` undid archived payments

**Found by** drills of the operator's procedures from outside.

**How it showed.** The member with the furthest archive ran the command, and was then restored from a backup. The network went on without 20 payments that its archive held.

**Cause.** The command left a blank mark, which any folder satisfies. So the restored one answered the roll call with less than the member had.

**Fix.** The command writes the rank of the folder's highest certificate into the mark, with a round that no pledge has. A folder below that has forgotten, and answers no roll call until it accepts the loss again.
That certificate may be a commit's, as after a rebuild from seals, so S7's own comparison would not do. [The signer also remembers the acceptance](recovery-3-a-restore-forgets-who-is-left-out.md).

**Test.** `s11_a_member_that_is_restored_after_it_has_accepted_the_loss_does_not_count`.

**Cost.** None. The mark keeps its bytes.
