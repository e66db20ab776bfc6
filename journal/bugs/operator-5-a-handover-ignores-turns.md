# operator-5: a handover to a smaller committee ignored turns

**Found** by a test of the operator's tools from outside.

**How it showed.** Two of seven had turns. An amendment removed two others. Both stopped within their minute, which left three of five, and no receipt came.

**Cause.** A validator declared itself ready during its turn, and a turn counted only the present committee.

**Fix.** It does not declare for an amendment during its turn. While one is pending, those who stay must be a quorum of its committee too. That is checked again once the turn is held, so an amendment cannot slip between the two. Neither needs a new version.

**Tests.** `c10_an_amendment_waits_for_a_turn_and_a_turn_leaves_the_next_committee_a_quorum`, `c10_the_next_quorum_counts_neither_leavers_nor_those_that_it_goes_without`.

**Cost.** A turn that is not used delays an amendment by up to 90 s. While a smaller committee is pending, there are only as many turns as it would allow.
