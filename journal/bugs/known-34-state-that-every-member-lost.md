# known-34: nobody got whole after all had lost one file of state

**Found by** the simulator's campaign at 52f5ae93, in five wide seeds with damage at every member. We traced them on b1e7e849.

| seed | validators | the file that nobody had |
|---|--:|---|
| 22004708; 22001084 | 4; 5 | genesis's slice of the accounts, whose rows had changed since |
| 22006800, 22006964 | 4 | a checkpoint's recent blocks |
| 22000416 | 5 | a checkpoint's root |

**Cause.** All are [storage-82](storage-82-a-file-of-state-that-nobody-has.md): only a replay makes such a file, and nobody began one.
The last seed had a second cause. Only a member that had joined later knew of the damage, and it could not replay. Its peers failed to read the file for it, again and again, and called themselves whole.

**Fix.** W17 covers files of state.

- If nobody supplies a file of the newest checkpoint, a member restarts. It falls back on a sound checkpoint or on genesis, and its cuts make the file again. First it reads all that this takes, since memory may hold the only present state.
- A failed read of state for a peer puts the file in doubt, as that of a chunk did.
- Members take their turns in the committee's order. They used to draw lots, so two could restart together, or nobody for 80 s. In the simulator, where all share one secret, all drew the same turn.
  The simulator now tells every replica its link keys, as the node does. It did so only in coded seeds.

**What we tried.** With lots and turns of 20 s, one seed of the five held. With turns of 5 s in order, four did. The fifth needed blocks that had left the write log, so chunks count too.
With four real processes whose state was spoiled in every folder and archive, all were whole 18 s later. But the second restarted needlessly, since the first took 6 s to supply the others. So a turn lasts 10 s.

**Tests.** Those of `lost_state.rs`, of which three failed before. The five seeds hold on b1e7e849 with the fix, and so does storage-82's 20004161.

**Cost.** A member restarts unasked, which pauses payments for some seconds if f others are down. If the first member is down, a lost chunk waits 20 s longer.
A replay of more than 32 MB of chunks has [rules of its own](storage-82-a-file-of-state-that-nobody-has.md).
