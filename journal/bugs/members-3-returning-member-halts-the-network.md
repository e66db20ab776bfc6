# members-3: a member that returns after `accept-loss` halts the recovered network

**Found by** a test of members' procedures from outside.

**How it showed.** Three of four accepted a loss, and paid again. The fourth came back with its folder. Receipts stopped within 2 s, nobody logged a fork, and no restart helped.
If the fourth was wiped first, it said `forgot: its data folder is behind its mark` for as long as it was watched.

**Cause.** The three took the abandoned QC, which ranked above their own (S0), and could not build on it. The wiped member's mark named rounds that the new branch had not reached.

**Fix.** As for [known-101](known-101-late-member-stops-the-quorum.md). The new epoch also ends the wait for the old mark.

**Tests.** `losses::h11_a_member_that_returns_with_abandoned_blocks_stops_only_itself_and_votes_after_a_wipe`, with either log the longer.
