# ledger-5: amendments that waited for execution took 15 times the memory that was counted

**How it showed.** One author, within its rate cap, had 28 MiB of unapproved amendments stored. They took 932 MiB, where the budget is 64 MiB.

**Cause.** Every stored batch is decoded ahead of execution, and was counted by its encoded size. A `RaiseVersion` is 5 bytes encoded, and as large as the largest change in memory.

**Fix.** A governance entry stays encoded until it is executed. The other orders are counted by what they hold in memory.
What is prepared of the next block was bounded only by weight, and is now bounded by memory too.

**Test.** `an_amendment_that_waits_for_execution_takes_no_more_memory_than_is_counted`.

**Cost.** The executor decodes an entry itself, in at most 0.4 ms. A block with over about 90,000 orders is no longer executed ahead of its commit.

**Review.** We measured a replica's resident size. The same 28 MiB of amendments now take 58 MiB, and 182 MiB take 237 MiB, their own bytes included.
