# twice-4: `verify --received` passed a proof that a loss had undone

**Found by** a test of the same option for receipts ([known-38](restore-10-renewal-does-not-last.md)).

**How it showed.** A proof of a balance was saved, and the members then accepted the loss of its block. With the date of its arrival, it verified.

**Cause.** That date rules out retired keys, but not an abandoned branch. The log goes on for some blocks after a loss, so the handover's height can cover the proof's.

**What failed.** Our first fix refused the date if the next handover had changed nothing, which is how an epoch ends after a loss in version 6. But that handover may also bring an amendment, as it always does before version 6.
No offline rule can do better: a handover does not say that it follows a loss, and a new field would not help with those that are signed already.

**Fix.** With `--received`, `verify` asks f+1 validators whether the log has its blocks. It asks for each, since a prover could put an undone receipt under a true closing balance. Without an answer it exits with 1.

**Tests.** `a_kept_proof_counts_only_if_the_log_still_has_each_of_its_blocks` and `test_no_date_saves_a_proof_that_a_loss_has_undone`. `test_no_date_saves_an_undone_proof_if_an_amendment_has_ended_its_epoch` has lost its mark.

**Cost.** `--received` needs the network, and one read for each block in the proof. The validators learn those heights. Without it, a proof of the present epoch verifies offline as before.
