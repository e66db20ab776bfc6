# tide-2: a lease lasts longer at half speed

**Found by** a test of the accepted loss from outside.

**How it shows.** The ledger's time is still ahead after an earlier loss. One member is paused. The others commit a little more, go back to backups, accept the loss without it, and pay again. It resumes, finds those commits in its sockets, takes them for fresh, and gives the receipt of an undone payment.

**Cause.** The fix of [loss-4](loss-4-a-lost-handover-stops-clients.md) waits until a member that is left out can give no more receipts. It counted that in true time. But a commit ages by the ledger's time, which runs at half speed while it is ahead.

**Fix (H11, S11).** A commit's age counts twice if it is from a time when the ledger's was ahead of the clocks. A skew by which the block is dated ahead still lasts twice, so the others wait for a fourth skew. With the default that is 9 s, as before.

**What failed.** We first doubled the others' wait to 18 s. That held in the script, but it slows every such recovery, and two fault tests that allowed 10 s in all failed.

**Test.** `h11_a_commit_that_has_waited_ages_in_true_time_while_the_ledgers_runs_at_half_speed`.

**Cost.** While the ledger's time is ahead, a validator whose commits come late calls itself behind sooner. A recovery with `--without` waits longer by as much as the skew exceeds a second.
