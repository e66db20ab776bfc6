# lots-1: two simulated tests failed with the lots of version 8

**Found by** the tests, once version 8 was the newest. The version is a part of the network's id, so each seed draws other leaders. Neither failure was a fault of the product, and both tests pass with version 7.

**A caller that slept.** In seed 3 of `k7_clients_are_paid_through_faults_while_the_ledger_is_ahead`, a transfer learned of its expiry after 58 s. All clocks had jumped by 100 s, and f+1 validators called its deadline passed before a block with the new time was final.
The simulator's stand-in for the SDK's caller then slept until the deadline as it reckoned that at this moment. The real `Client::submit` asks at once, and again until it has a proof. The stand-in now looks once a second after such a refusal. The check, its limit and its seeds are unchanged.

**Eight wins.** `p6_holds_after_an_outage_even_if_liars_win_seven_elections_in_a_row` makes liars of the winners of seven draws, and allows a gap of under 12 s. In seed 2 one of them won the eighth draw too.

| version, seed | wins in a row | gap |
|---|--:|--:|
| 7, 6 | 7 | 10.2 s |
| 8, 5 | 7 | 11.4 s |
| 7, 2 | 7 | 11.5 s |
| 8, 2 | 8 | 12.6 s |
| 7, 5 | 9 | 13.3 s |

So version 7 broke that limit too, in a seed that the test never reached, since it stops at its first finding. The limit stays for seven wins, and each further one adds a second. A review of that change saw that the search now ends at seed 2, so seed 5 is run as well. The gap itself is [ordering-6](ordering-6-odds.md), and stays marked.
