# twice-4: `verify --received` passed a proof that a loss had undone (open in part)

**Found by** a tester of the same option for receipts ([known-38](restore-10-renewal-does-not-last.md)).

**How it showed.** A proof of a balance was saved, and the members then accepted the loss of its block. With the date of its arrival, it verified.

**Cause.** That date rules out retired keys, but not an abandoned branch. The log goes on for some blocks after a loss, so the handover's height can cover the proof's.

**Fix.** The date counts for nothing if the next handover has changed nothing, which is how an epoch ends after a loss in version 6.

**Test.** `test_no_date_saves_a_proof_that_a_loss_has_undone`.

**Cost.** Sound proofs of that epoch must be made anew too.

**Still open** if that handover also brings an amendment or new keys, as always before version 6. A handover would have to say that it follows a loss. That changes its format in all three SDKs, and has not been tried.
`test_nor_if_an_amendment_has_ended_that_epoch` is marked.
