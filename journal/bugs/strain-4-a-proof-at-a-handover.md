# strain-4: a proof that was made at a handover never verified

**Found** in storms of faults: 4 proofs in 3 runs.

**How it showed.** With its true `--received`, `verify` refused the file, and advised `--received`.

**Cause.** The file counted only if it came by the date of its epoch's last block. The prover hears of the handover later than that.

**What would not do.** The prover could wait for one more block before it writes the file. But that block may be the last, and its date is again before the file's arrival.

**Fix.** The limit is 60 s later. That is the time for which a client may take the word of retired keys anyway (K3). Keys that sign so soon were copied while in use, and could have forged the same file a minute earlier.
We first called that as safe as a live answer. A review showed that it is a little weaker, since one honest validator ends K3's minute early, and not this one. The threat model says so.
What those keys date after their last block is still forged. A refusal names the latest time that would have counted.

**Test.** `a_proof_outlasts_its_signers_only_if_it_was_received_before_they_retired`.

## A moment that has only just passed

`balance --at` half a second ago failed in 1 of 8 tries on an idle network, whose newest block is up to 2 s old. All three SDKs now wait for the next block, if the moment lies in the last 10 s.
`a_moment_that_has_only_just_passed_is_waited_for` tests that.
