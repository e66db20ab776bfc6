# known-21: leaders that hurry one voter stop receipts for up to 17.6 s (open)

**Found by** the simulator's campaign at 52f5ae93, in 3 of 2,640 seeds of `leaders-hurry-one` with 31 validators.

**Cause.** [ordering-6](ordering-6-odds.md), and nothing else. On b1e7e849 we listed the best candidate of every honest validator in every election. In each that failed, a liar's was the best at some of them, and the first election without one succeeded.

| seed | elections that liars won in a row | gap, s |
|---|--:|--:|
| 22001438 | 7 | 10.5 |
| 22002483 | 7 | 11.3 |
| 22001443 | 11, one of them patient | 17.6 |

A win took 1.2 s, and the patient one 4.1 s. Of so many seeds, one should have seven wins in a row. Eleven should come in one such campaign of a hundred. We did not look for a bias in the draws.

**No fix.** We tried nothing new.

**Tests.** The campaign's `leaders-hurry-one-31` is marked, for gaps under 18 s that begin with the attack, in one seed of 1,000 and four more. `p6_holds_even_if_liars_win_every_election` is the small case.
