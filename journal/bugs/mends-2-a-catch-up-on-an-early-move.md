# mends-2: a wiped member can call an early history a fork (open)

**Found** as the lead that [recovery-9](recovery-9-an-early-move-and-two-releases.md) left, and shown on its stored network.

**How it shows.** On eaedd3b a member moved while an amendment waited, and b1e7e849 then upgraded that network. A member with no folder and no archive executes that history from genesis, and stops with "the data folder forks the network's log".
The others go on. With the default `join_lead_s` it joined instead, and became whole. So wipe it again, and let it join.

**Cause.** Two releases made different checkpoints of those blocks. Only a start tries both rules, and only if it has cuts to compare with.

**Weighed, and not built.** Such a member could always wait for a join. But a join needs f+1 checkpoints, so no early network could then recover from a single survivor. Or it could empty its own folder, and try the other rule.
A program that deletes a folder after a fork could destroy the evidence of a real one.

**Test.** `a_wiped_member_that_executes_that_history_in_place_of_joining_is_not_called_forked`, which is expected to fail.

## A lead beside it that was no bug

A refilled member of version 1 was thought to convert to very long checkpoints, since each carries the blocks up to the next proof. We refilled one with the real 0ee91255, over 6,568 blocks.
It had kept a proof for every reply, at most 996 blocks apart, so that length does not grow with the history. Its checkpoint had 22 kB against 5 kB, and its conversion took the same time and memory.
