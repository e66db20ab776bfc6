# operator-1, core-2: a turn counted a member whose signer was away

**Found** by a test of the operator's tools from outside, and by one of the validators.

**How it showed.** One member's signer was stopped or had crashed. Another operator was told "safe: 3 other members are whole", and stopped. No receipt came in the 30 s watched.

**Cause.** A member said that it stays if its history was whole. Nothing asked whether it could vote.

**Fix.** It says so only while it can take part (C11), and the asker counts it only while its votes arrive. The second covers members of the earlier release. The refusal names those that do not vote. See [the decision](../who-can-take-part.md).

**Tests.** `c10_a_member_whose_signer_is_away_is_a_copy_but_does_not_stay`, `c10_a_members_word_that_it_stays_does_not_count_without_its_votes`.

**Cost.** With f members that do not vote, only those get a turn. No message changes. A member of the earlier release still counts for up to 5 s after its last vote. So does any member for a turn that is on offer already.
