# ordering-2: liars spoiled the elections that honest validators won

**How it showed.** With `hurry-one`, 13 of 20 seeds with seven validators broke P6, and some never recovered.

**Cause.** Liars showed their candidates to one validator, which voted early. Its time for the QC ran from its own vote, and in an election it timed out on its own clock alone.

**Fix.** Two rules.

- Every time in an election runs from the end of the window, or from the vote if that is later.
- Nobody times out on its own judgement any more. A late leader, a failed election, the leader's own timeout and a proof of equivocation all lead only to a complaint.
  A validator joins in when f+1 complain, and times out when a quorum does, as in Bracha's broadcast. If one honest validator times out, all will.

The second alone would not do, because f liars and one hasty validator are f+1. So the attack now complains too. For the same reason we looked for other ways to make one validator hasty, and closed three:

- The winner's time for a certificate also ran from the early vote (`l5_an_early_voter_holds_no_certificate_against_the_winner_while_it_waits`).
- A deposed leader sends no candidate, so liars could have it begin the election alone (`l5_a_deposed_leader_does_not_begin_the_election_alone`).
- A failed candidate with a hidden QC could be the next parent, which voters had no time to fetch (`l7_a_candidate_that_f_plus_one_have_voted_for_is_fetched_before_the_next_election`).

**Tests.** `l5_a_validator_that_votes_early_waits_for_the_others`, `l4_nothing_that_is_shown_to_one_validator_makes_it_time_out_alone`, and `leaders-hurry-one`. All failed before.
With 100 validators, where 6 of 8 seeds had broken P6, the longest gap is 3.2 s.
`l4_a_leader_that_makes_one_voter_time_out_alone_earns_no_long_timeout` asked for a leader to be deposed after a trick that no longer works.
`l4_a_leader_that_shows_its_timeout_to_one_voter_costs_its_block_no_vote` replaces it, and asks that the block be final.
A second reader agrees: the old trick strands nobody, and a final block in 50 ms is more than a deposition in 850. The two tests that still use `strand_one` keep their assertions.
The rule that the old test also held, no long timeout when a quorum is out of reach, has its own test now: `l4_a_leader_whose_block_can_get_no_quorum_earns_no_long_timeout`.

**Cost.** One more message delay for each round that fails. With ten validators and 100 seeds, the longest gap in a run, in seconds:

| the next leaders | p50 before | after | p99 before | after |
|---|--:|--:|--:|--:|
| `crash` | 2.20 | 2.32 | 2.83 | 2.82 |
| `stall-closely` | 1.29 | 1.45 | 2.98 | 3.43 |
| `split-votes` | 1.47 | 1.50 | 3.28 | 3.52 |
| `spoil-elections` | 1.47 | 1.53 | 2.89 | 1.88 |
| `strand-one` | 1.89 | 0.85 | 3.93 | 1.49 |
