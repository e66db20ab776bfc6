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

**Review.** The fix stays as it is. A fed block gets nobody blamed: its digest covers every signature in it, it is taken only when that digest is wanted, and a block that is not wanted is dropped in silence.
The review measured feeds in the simulator, one seed a row, with switches that were not kept: one turned feeds off, and one made every validator feed f others at all times, as liars can.

| validators, transfers a second, uplink; the wait of the slowest 1% | no feeds | feeds | all feed f | all that each then feeds |
|---|---|---|---|---|
| 31, 150,000, ample | 0.69 s | 0.69 s | 0.67 s | 1.0 MB/s |
| 31, 150,000, 500 Mbit/s | not run | 5.7 s | 5.5 s | 0.4 MB/s |
| 31, 150,000, 250 Mbit/s | 23.6 s | 23.7 s | 23.3 s | 0.1 MB/s |
| 31, 20,000, 100 Mbit/s | not run | 1.52 s | 1.61 s | 0.8 MB/s |
| 31, 20,000, 40 Mbit/s | 28.1 s | 30.3 s | 27.4 s | 0.2 MB/s |
| 100, 150,000, ample | 1.02 s | 1.02 s | 0.96 s | 3.5 MB/s |
| 100, 150,000, 800 Mbit/s | not run | 1.32 s | 1.58 s | 2.8 MB/s |

So on a nearly full uplink, liars add up to a fifth to the wait. No collapse was fed: under overload, blocks come more slowly, and fetched and fed ones together were at most 2.1% of what validators sent unless liars asked.
With 31 validators on half a core, two seeds logged 6,933 transfers without feeds and 7,134 with them. Seven seeds of limits-16 logged 42,735 and 42,461, with gaps of up to 2.4 s and 3.2 s.
Runs of 100 validators on one core or on 300 Mbit/s took too long to compare.

**The changed tests.** With feeds off, seeds 61 and 201 of the 256 fail, so that test still finds the bug. Seed 827 of `--wide` passes under the stricter check of useless members.
Seed 1671 lost nothing: if the reading waits, an honest validator serves that entry. Without a sound quorum it now waits for that, for up to 10 s, and then judges as before.
The tests are `the_last_receipt_is_read_back_even_without_a_sound_quorum` and `a_receipt_beyond_every_log_is_found_out_even_without_a_sound_quorum`.
