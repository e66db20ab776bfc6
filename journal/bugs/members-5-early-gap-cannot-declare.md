# members-5: on an early network, a member with a gap cannot declare itself ready

**Found by** a test of members' procedures from outside.

**How it showed.** `upgrade --declare-ready` said "too few validators answer", while all four were ready.

**Cause.** With a gap it asks the validators for the state of governance, and could not decode that of eaedd3b.

**Fix.** `Governance::decode_early` reads it. That let `draft` and `submit` reach such a network too, and its validators refused their bytes once all had signed. So those commands say to use the old program.

**Test.** `upgrade_verdicts::an_early_validators_state_of_governance_is_read`, on that build's real answer, and `no_proposal_is_for_an_early_network`.
