# storage-82: a file of state that nobody has (mended in part)

**How it showed.** In four wide seeds of four validators (20001419, 20002190, 20002502 and 20004161), one asked for such a file for ever, and never got whole.

| the file | now |
|---|---|
| A slice of the wallets' settings from genesis, damaged everywhere. A table that does not change does not roll, so nothing replaced it. | It is made again from memory, as keys were, if its hash is still the same. |
| One of a joiner's own older checkpoint. Its peers had dropped theirs, and the next cut was minutes away. | After 10 s that checkpoint is dropped, if the newest is sound. |
| One of the newest checkpoint that memory cannot give, damaged everywhere. | A member [restarts and replays](known-34-state-that-every-member-lost.md), if that takes at most 32 MB of chunks. **Open** beyond that. |

**Cost of the last.** Payments and reads go on. Nobody is whole until the file has rolled away, which takes up to 1,024 cuts. That answer is true: a start would have to replay from an archived checkpoint.
Such a replay makes the file again, so restarting one member should end it. We do not do that unasked, since it can take hours, and until then memory holds the only present state.

**Tests.** `w10_a_file_of_state_that_nobody_has_keeps_nobody_from_being_whole` has the first three seeds. `w17_a_file_of_state_is_made_again_however_long_the_replay` is marked.
