# disks-3 (records-1): a validator without a signer loses its mark by a join

**Found by** a test of disks and pauses from outside, and by a check of clients' records.

**How it showed.** A validator without a signer was paused for a minute, and another crashed. The first then restarted itself to join from a checkpoint, said `forgot: its mark is lost`, and no quorum was left.

**Cause.** A join replaces the process, and a local mark counted as lost at each start.

**Fix.** No validator runs without a signer: see [known-1](known-1-validators-without-signers-fork-the-log.md), which has the cost too. Handing the mark to the new process would have mended only this one way.

**Tests.** `without_signers::a_network_that_has_run_without_signers_carries_on_with_them` has the refusal. In `upgrade::a_halted_network_carries_on_with_a_member_that_has_a_gap_and_one_that_missed_the_end`,
a member that the quorum needs has to fetch its history, and keeps its mark.
