# mends-2: a wiped member can call an early history a fork

**Found** as the lead that [recovery-9](recovery-9-an-early-move-and-two-releases.md) left, and shown on its stored network.

**How it shows.** On eaedd3b a member moved while an amendment waited, and b1e7e849 then upgraded that network. A member with no folder and no archive executes that history from genesis, and stops with "the data folder forks the network's log".
The others go on. With the default `join_lead_s` it joined instead, and became whole.

**Cause.** Two releases made different checkpoints of those blocks. Only a start tries both rules, and only if it has cuts to compare with.

**Fix (E14).** A validator fetches no block of an early epoch to execute it. Its execution stands still, so it joins after 4 s, whatever its `join_lead_s`.
We had rejected that, since a join needs f+1 checkpoints, and an early network could then not recover from a single survivor. Now such a member also asks for the newest seal, and takes one peer's checkpoint if the seal names it.

**Rejected.** It could empty its own folder, and try the other rule. But a program that deletes a folder after a fork could destroy the evidence of a real one.

**Tests.** `e14_a_wiped_member_joins_past_that_history_and_is_not_called_forked`, and `e14_three_wiped_members_join_with_one_survivor_and_its_seal`.

**Cost.** A single survivor that has no seal of the present committee cannot refill the others. They need a copy of its archive.

## A lead beside it that was no bug

A refilled member of version 1 was thought to convert to very long checkpoints, since each carries the blocks up to the next proof. We refilled one with the real 0ee91255, over 6,568 blocks.
It had kept a proof for every reply, at most 996 blocks apart, so that length does not grow with the history. Its checkpoint had 22 kB against 5 kB, and its conversion took the same time and memory.
