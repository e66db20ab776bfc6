# core-4: a validator that restarts while its signer is away serves nobody

**Found by** a test of the core from outside.

**How it showed.** It executed as far as the others, but refused every transfer with "behind", and gave no balance. Without the restart it did both.

**Cause.** It counted as starting until it had executed a block above its fence. It sets no fence without its signer's mark.

**Fix.** While the signer is away, it goes by the date of its commits, as a guest does, once they have come for a second. That cannot make an answer wrong: a quorum of the *others* confirms each read (C9),
and it answers no poll itself. If the signer returns with a lost mark, it counts as starting again.

**Test.** `c5_a_validator_that_starts_while_its_signer_is_away_serves_its_clients`. The fix costs nothing.
