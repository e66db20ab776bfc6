# elected-1: members elected a leader on an undone branch

**Found by** a test that failed once on a crowded machine, and then in 6 of 34 runs on a quarter of a core.

**How it showed.** After an accepted loss in version 5, a member came back with an archive that held the undone blocks. Nobody had left it out. It said `ready`, and gave void receipts.

**Cause.** Under load, the lost branch had been through more elections than the true one, so its certificate outranked theirs. The member stood as a candidate with an empty block on top of it.
Voters check a candidate's ancestors only if it has a body, since a higher certificate always extends every commit. After a loss that is not so.
The others voted for it, although they were 150 blocks further on. That fresh commit was the member's witness (H11).

From version 6 the loss ends its epoch within seconds, so the member would have to return in that time.

**Fix.** A member that has accepted a loss in this epoch checks an empty candidate's ancestors too (S11). Other members vote as before, so no other election waits for a block.

**Wrong guesses.** We first suspected a commit from the member's own disk, and then the rule that takes a commit for new by its date. A print showed a block that was made after the start.

**Test.** `s11_no_void_receipt_comes_from_an_undone_branch_that_has_a_later_round` restarts the lost branch three times. It failed in 4 of 4 runs before.

## The members then stood still

An independent review checked the fix. It holds: `roll_call` is set at every start in that epoch, and only a commit on their own branch can be a witness.
But the tests never paid afterwards. With one more payment, both hung until we stopped them after 8 minutes, also the one without restarts. The three true members had taken the undone certificates, which outranked theirs, and could neither extend nor fetch that branch.

**Fix.** After its first pledge, a member that has accepted a loss drops every message that may show an undone certificate (S11). A true block that outranks its last commit is dated after it, and an undone one before.
A commit certificate has no date, so it counts only up to its sender's QC. Dropping a message is always safe, so no rule of the model changes.

**What is left.** A member that has made no commit since the loss cannot tell, nor can any if the undone blocks were dated ahead of the clocks. It may then stand still, and the rule for candidates still keeps the log whole.
