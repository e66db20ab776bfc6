# ordering-22: a lying leader could keep f honest validators from taking transfers

**How it showed.** At 74a6555, seed 84 of `--wide odd-limits,clock-offsets,tail` with four validators. One honest member served 4 of its last 36 transfers. Its clients had their receipts from others, within about a second.

**Cause.** The leader showed its proposals only to a bare quorum. The member waited for f+1 votes, then up to 100 ms, and then fetched, one request at a time. So it refused transfers: most validators had signed results that it lacked (C5).
Only f validators are harmed, and it takes f+1 to depose a leader (L4).

**Fix.** A validator that has to fetch also asks that peer for a *feed* (L7): for 2 s, each block that the peer votes for. The block then comes before the votes do.
It is kept aside until its digest is wanted, just as a fetched one would be, so no rule of voting has changed. A feeder that lets a block become overdue is replaced, once it has had a second to begin.
The request is a `Fetch` for no heights, so no format has changed.

| liars split votes; transfers served at the first try | before | after |
|---|---|---|
| 4 validators, 240 seeds: the worst member | 12% | 83% |
| members that served under half | 18 | 0 |
| 7 validators, 80 seeds: the worst member with 8 transfers or more | 11% | 74% |

**Tests.** `l7_a_validator_that_the_leader_shuns_finds_an_honest_feeder_and_needs_no_fetch`, and `a_leader_that_hides_its_proposals_cannot_keep_a_member_from_serving_its_clients`.
That one searched up to 2,000 seeds for a failure, and found it at seed 61. It now runs the first 256.
We ran all 2,000 once, and no member was useless. Seed 1671 ended with a receipt beyond the log that was read. It draws a twin beside the liar, so two of four are faulty, and the final reading waits for nobody.
Its trace shows an honest validator that committed and executed that block 3 ms before the end, and had yet to certify its results. So nothing was lost.

**Cost.** After any fetch, one peer sends a second copy of each block for 2 s. Liars can ask every validator for a feed, and so make each send f copies of each block, a third of what a leader sends. They could already fetch 25 times a second.
A validator keeps up to 16 unchecked blocks of its feeder. Each liar that it picks as feeder costs it another second. We did not measure any of this with 100 real processes.

**Not chosen.** To take transfers while behind would slow every client that can go elsewhere. To let f complaints depose a leader would let the liars depose any.
