# witness-6: a payment seemed to reach the archive after 16 minutes

**Found by** a check of the promises from outside.

**How it showed.** After the clocks had been an hour ahead, the ledger's time ran at half speed, and so did cuts. A payment was in an archived chunk after 950 s, where A1 promises ten minutes.

**Why that case is no bug.** The check looked only in chunks. After nine minutes of real time without a seal, the archiver writes an ending, which holds the blocks and batches since the last seal, and from which a rebuild takes them.
The same run on a2ceeff6, with default parameters and a search of endings too, found the payment after 533 s. So we did not change how cuts are measured, which would have been a new rule of execution.

**The bug beside it.** Those nine minutes began anew with each seal, even with one that came late and covered only older blocks. Say a cut is made, a payment follows, and the cut's seal takes five minutes. If no other cut is sealed then, the payment waited 14 minutes.

**Fix.** The archiver notes when it first saw each commit. After a seal, the nine minutes count from the first commit that the seal does not cover.

**Tests.** `a1_a_block_is_archived_within_ten_minutes_although_an_earlier_seal_comes_meanwhile`.

**Cost.** At most 540 heights in memory.
