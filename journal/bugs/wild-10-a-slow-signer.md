# wild-10: a leader with a slow signer kept the lead

**How it showed.** With 500 ms to the leader's signer and back, the median wait of four real validators went from 0.04 to 0.59 s, for the leader's whole tenure.

**Cause.** Each block waits for the signer, but the claim (L3) left the signer out.

**Fix.** The time from making a pledge to the signer's answer counts as a lag in the claim. The leader now passes the lead on after about 2 s, and the median goes from 0.04 to 0.05 s.

Our first version counted all of that time. An idle network has one or two pledges between two pings, so a jitter of 50 ms moved the lead three times in a minute where it had moved twice.
The first 50 ms now do not count. An interval without any pledge keeps the last value, or a slow signer would look quick in it.

**Tests.** `l3_a_leader_whose_signer_is_far_away_passes_the_lead_on` and `l3_signers_that_are_all_far_away_or_jitter_do_not_move_the_lead`.

**What is left.** Across the world, a leader whose signer is 500 ms away is too late for a bundle. If there are bundles, L4 deposes it after 1.3 s, before it can pass the lead on. With 400 ms it passes it on.
`l3_it_does_so_without_an_election_under_a_full_load_of_bundles` keeps the first limit of no failed round, and is marked.

On paper, no rule of the leader's can mend that. It learns of the delay with its signer's first answer, after 500 ms, and a closing block needs the same 500 ms and its way. By then the first bundle is overdue.
So the followers would have to wait longer, and a liar could claim the same excuse.
