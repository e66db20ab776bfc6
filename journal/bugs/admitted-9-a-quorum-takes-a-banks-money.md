# admitted-9: a quorum can take a bank's money

**Found by** a test from outside of what the project's records admitted.

**How it shows.** One amendment resets an issuer's keys and allows seizure. Within 2 s the members have frozen a bank's account, seized it, and minted the sum for themselves. That breaks Q52.

**Cause.** `issuer_seizes_USD` needs no notice, and covers money that was held before.

**Open.** A delay alone is no fix, since the new issuer can freeze the account at once, and wait. Seizure must either be fixed when a currency is added, or spare accounts that were frozen before the notice had run out. Both need a new rule of execution.

**Test.** `a_quorum_cannot_seize_money_whose_holder_has_had_no_time_to_leave`, marked.
