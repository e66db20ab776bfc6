# storage-17: damage to the last synced write is dropped without a note (open)

**Seen** by reading. Only a later write shows that an earlier one was synced, so a start takes damage to the last for a tear.

**Why it is open.** Nothing on the disk tells the two apart, short of a second sync after every write, before anything is signed. We also considered a note
for every torn tail. The lost write may have been a repair of any age, so each power loss would cost a scrub of all history.

The mark covers votes (S7), and catch-up covers new blocks. A batch that the validator had signed for is one copy less, and a lost repair waits for the slow scrub.

**Test,** expected to fail: `w10_damage_to_the_last_synced_write_is_noted`.
