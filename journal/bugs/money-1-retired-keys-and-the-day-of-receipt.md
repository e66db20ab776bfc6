# money-1: `verify --received DAY` accepted a balance that retired keys had forged

**Found** by a test of proofs and passes from outside.

**How it showed.** On the day of a handover, retired keys signed a balance of 900,000.00 for an empty account. With the true day of its receipt, `verify` exited with 0.

**Cause.** A bare day was read as its first moment. The later handovers were then dropped before any check, so nothing compared the proof with its epoch's last block.

**Fix.** For `--received`, a day means its end. The proof is first checked against all known handovers, and only the retirement of its signers is excused. A signed statement whose time is after its epoch's last block is forged, as one with a greater height already was.

**Test.** `retired_keys_prove_nothing_of_the_time_after_their_epoch`, and `a_proof_outlasts_its_signers_only_if_it_was_received_before_they_retired`.

**Cost.** A file that came on the day of a handover needs the time too.
