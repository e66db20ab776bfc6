# stalls-4: a validator restarted itself into a replay that could not begin

**Found** by reading, in a test of the operators' procedures from outside.

**Cause.** To make a lost file again (W17), a validator may replay from genesis. Nothing had read the opening balances since its first start. If they were spoiled, it restarted, and every start then failed, even with a sound checkpoint.

**Fix.** It reads them before it restarts, and logs an error if that fails. A start that cannot read them goes on without making the chunk.

**Test.** `w17_no_restart_gives_up_the_state_while_the_opening_balances_are_spoiled`.

**Cost.** The file is in memory for a moment beside the ledger, at most every 20 s while a file is lost everywhere.
