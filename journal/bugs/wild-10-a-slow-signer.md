# wild-10: a leader with a slow signer kept the lead

Open. With 500 ms to the leader's signer and back, the median wait of four real validators went from 0.04 to 0.59 s, for the leader's whole tenure.
Each block waits for the signer, but the claim (L3) leaves the signer out.

**Test.** `l3_a_leader_whose_signer_is_far_away_passes_the_lead_on`.
