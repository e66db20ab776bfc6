# recovery-9: a history that b1e7e849 had upgraded was called a fork

**Found by** the author of [members-4](members-4-early-move-called-false.md)'s fix, by reading. We then made the case with the real builds.

**How it showed.** On eaedd3b, a member moved while an amendment waited that never took effect. b1e7e849 upgraded that network. Without checkpoints, that build replayed it, and ours stopped with "the data folder forks the network's log".

**Cause.** b1e7e849's replay voided the mover's declaration, and ours keeps it. It is part of a checkpoint, and so of the sealed cuts. Histories of both kinds exist.

**Fix.** If an early network's replay does not give its cuts, the start tries once more by the other rule. So it also replays the early blocks that are still in the write log.

**What remained.** A member with no history that executed such a log from genesis, in place of joining, had no cuts to compare with. That was [mends-2](mends-2-a-catch-up-on-an-early-move.md).

**Test.** `an_early_history_with_a_move_that_b1e7e849_has_upgraded_is_rebuilt_from_genesis`, on `samples/old/b1e7e849-early-move`.

**Cost.** None elsewhere.
