# brink-4: with f down, a lagging member keeps a client from finding the end of the log

**Found by** a search for what else takes a quorum, after [brink-1](brink-1-slow-member-stops-reads-and-references.md).

**How it shows.** `log` gives its records, and then fails where it should end.

**Cause.** An empty page has no proof, so a client believes it only from a quorum. A member that has not executed the present cannot give one.

**Open.** A fix could confirm the present height as for a balance, and then take f+1 signatures on the log's length at that height.

**Test.** The mark in `c9_balances_are_confirmed_with_f_down_while_a_member_does_not_execute`.
