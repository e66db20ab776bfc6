# stalls-6: a damaged spare copy held up the archive for good

**Found** by the simulator's campaign at 922273b3: coded seed 23000049 of seven. A member never got whole.

**Cause.** The archiver had planned to copy a chunk whose local copy was damaged. Then the chunk was coded, so repair no longer cared for that copy. The task failed every second, and every seal waited for it.
The sweep would have dropped the copy, but it drops nothing while the archive lacks a seal.

**Fix.** Such a task ends once its chunk is spare, just as none is planned for a spare chunk. So does the task that would delete the copy.
Our first version left that one, and each then failed and cost a second, as coded seed 233 of four showed.

**Test.** `a6_a_damaged_copy_that_has_become_spare_holds_up_no_seal`. The seed fails without the fix, and holds with it.

**Cost.** None.
