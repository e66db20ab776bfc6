# members-5: on an early network, a member with a gap cannot declare itself ready

**Found by** a test of members' procedures from outside.

**How it showed.** `upgrade --declare-ready` said "too few validators answer", while all four were ready.

**Cause.** With a gap it asks the validators for the state of governance, and could not decode that of eaedd3b.

**Fix.** `Governance::decode_early` reads it. The other commands of governance can then draft for such a network, so they refuse what its validators could not read: a change of keys, and `max_new_accounts`.

**Test.** `upgrade_verdicts::an_early_validators_state_of_governance_is_read`, on that build's real answer.
