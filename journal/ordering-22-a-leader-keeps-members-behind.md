# ordering-22: a lying leader can keep f honest validators from taking transfers (open)

**How it shows.** At 74a6555, seed 84 of `--wide odd-limits,clock-offsets,tail` with four validators. One honest member served 4 of its last 36 transfers. Its clients had their receipts from others, within about a second.

**Cause.** The leader showed its proposals only to a bare quorum. The member fetched each block about a second late, and so refused transfers: most validators had signed results that it lacked (C5).
Only f validators are harmed, and it takes f+1 to depose a leader (L4).

**Why it is open.** No answer is wrong, the refusal is explicit (P5), and receipts go on. To take those transfers would serve a client of that validator alone, but slow every client that can go elsewhere.
To let f complaints depose a leader would let the liars depose any. Voters could pass each proposal on to those who have not voted, which costs bandwidth at every block. We tried none of these.

**The test** that is expected to fail is `a_leader_that_hides_its_proposals_cannot_keep_a_member_from_serving_its_clients`.
