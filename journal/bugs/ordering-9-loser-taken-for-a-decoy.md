# ordering-9: a losing candidate was taken for a decoy, and the honest winner was blamed

**How it showed.** In a script, a validator voted for a candidate that lost, and next heard that the winner's block was final. It then complained of every certificate for 5 s.
With f liars that deposes the winner.

**Cause.** It came with the fix for [ordering-1](ordering-1-decoy-blocks.md). Any block of the present draw was a decoy if it left the branch after the election had ended.

**Fix.** A decoy is a block whose place is taken by a rival with the same proposer and draw. It is held only against leaders of that draw, so a validator that misses an election does not blame its winner either.

**Test.** `l4_a_candidate_that_has_lost_is_no_decoy` failed before.

**Cost.** None.
