# storage-82: a file of state that nobody has

**How it showed.** In four wide seeds of four validators (20001419, 20002190, 20002502 and 20004161), one asked for such a file for ever, and never got whole.

| the file | now |
|---|---|
| A slice of the wallets' settings from genesis, damaged everywhere. A table that does not change does not roll, so nothing replaced it. | It is made again from memory, as keys were, if its hash is still the same. |
| One of a joiner's own older checkpoint. Its peers had dropped theirs, and the next cut was minutes away. | After 10 s that checkpoint is dropped, if the newest is sound. |
| One of the newest checkpoint that memory cannot give, damaged everywhere. | A member [restarts and replays](known-34-state-that-every-member-lost.md). |

**The long replay.** At first no member began one of over 32 MB of chunks. It can take hours, so the members that followed in turn would all have been down together. Now:

- The turn grows by 1 s for each 4 MB, which is far slower than a replay. So usually only one member goes.
- A member goes only while a quorum of the others votes. One that replays does not, so this holds even if turns overlap.
- The replay is judged from the archive's checkpoint, as a start would make it. It was judged from genesis, which coded history cannot serve.

**Tests.** `w10_a_file_of_state_that_nobody_has_keeps_nobody_from_being_whole` has the first three seeds. `w17_a_file_of_state_is_made_again_however_long_the_replay` lost its mark.
Beside it are tests of the turn, the quorum and the archive's checkpoint.

**Cost.** One member is away for as long as the replay takes, and counts among the f. While no member can be spared, as with f down or in a committee of three, payments come first: nobody is whole until one returns, or an operator restarts a member.
In a test from outside, with 41 MB of chunks, one member restarted, and all were whole after 16 s.
