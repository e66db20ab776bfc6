# quorum-1: turning seizure off got honest validators banned

**Found by** a test of the core from outside.

**How it showed.** The members ended seizure while an issuer sent seizures. One to three of four validators were banned by their peers for 60 s. They said `ready`, took payments, and gave no receipt.

**Cause.** Admission checked a transfer by one epoch's rules, and the next epoch's machine batched it. Peers found it malformed (D5).

**Fix.** A submission carries the epoch of its check. If that is not the machine's, the transfers are tested again, by the function that already did so for those that a handover had cut off. If one fails, the submission hears "busy", and its repeat gets the true reason. That covers every rule that an amendment can tighten, such as the longest deadline.
Refusing all submissions that cross a handover would have been shorter, but each would have cost its caller 100 ms.

`/ready` now also fails once one of a validator's own batches has waited 10 s while blocks come, or it has turned its clients away for 10 s.

**Tests.** `d5_a_transfer_that_only_another_epoch_allowed_is_not_taken`, and `c11_a_validator_whose_batches_are_passed_over_is_not_ready`. With real processes, six amendments hit nobody.

**Cost.** One comparison for each submission.
