# epochs-25: a validator that had forgotten counted its own answer in the read index

**How it showed.** By reading C9, and then in a script of one validator. We built no stale read from it.

**Cause.** A validator that has not rejoined answers no peer's poll, but always filled in its own. The node starts no poll while it is not ready. But a reader may ask just before a handover,
in whose new epoch the validator finds that it has forgotten. Its own false answer, one straggler's and one liar's were then a quorum of four.

**Fix.** One function gives the answer to peers and to the validator itself, or gives none.

**Test.** `s8_a_validator_does_not_count_its_own_answer_until_it_has_rejoined`, with its control.

**Cost.** None.
