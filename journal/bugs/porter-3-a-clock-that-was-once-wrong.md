# porter-3: a clock that was once wrong moves the loss block

**Found by** a test of the operator's tools from outside. No release has it.

**How it shows.** One member starts with a clock that is 8 hours fast, and it is set right seconds later. After a later loss, the ledger's time is 8 hours ahead. Two such members, at different times, made it 20 days.

**Cause.** A member votes for its own candidate, which has its own time. Its signer noted the time of every vote, for good. [tide-3](tide-3-one-wrong-clock-moves-the-ledgers-time.md) had mended only the clock of the day of the recovery.

**Fix (S14).** A signer notes only the time of a certified block: one for which it signs both votes, or the parent of a vote. Nothing else can have been executed.
At a start it still takes the mark's last vote, which a power cut may have kept from the file. But it does so only within four minutes of the file's time, and syncs any step of over two. `give-up-mark` syncs the file too.

**Test.** `s14_only_a_certified_block_moves_the_time_also_across_a_restart`.

**Cost.** One more sync before a vote when the time leaps, as after an outage.
