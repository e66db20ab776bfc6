# campaign-41: under replays among 100, up to 3.6% of transfers were not acked

**Still open.** The fault campaign found it at b1e7e849, at 8,000 transfers a second on 32 vCPUs. The limit is 99.9%.

| build, one run each | acked | longest wait of a client | p99 of what was sent from 28 s on, by second |
|---|--:|--:|--:|
| b1e7e849 | 97.9% | 9.1 s | |
| 7c47763a | 99.96% | 6.7 s | 7.9 to 11.7 s |
| just before b4721a98, with the fix below | 98.7% | 11.2 s | 1.4 to 4.4 s |
| 1741fb0c | 96.4% | 10.3 s | 6.6 to 11.1 s |

So the real runs show no gain in acks, and single runs cannot rule out a loss. The last two also have the changes to the pace of known-33. In the last, the generator was up to 2.9 s late.

**First cause, mended.** The liars are banned, so they order nothing. Once the SDK had moved its transfers from one, that liar held the fewest, and got the next ones as soon as its ejection ended. Each try costs over 4 s at these intervals.
F1 now ranks validators by what last became of a transfer that only they had. `f1_once_the_censors_are_known_no_transfer_goes_from_one_to_the_next` had a wait of 12.7 s without it.
A validator that was blamed falsely now gets transfers only if it is preferred, or others have no room.

**Second cause, by inference.** In the third run, the 33 clients beside a liar each lost over 1%. Most failures came at the deadlines of what was sent from 3 to 7 s. Such a transfer has time for one failover before all crash at 12 s, and a third of those meet another liar. Receipts flow again only at 19 s.

**What lost,** in a model of one client with an outage of 6 s and 30 seeds:

| rule | too late, at 330 a second | at 83 a second |
|---|--:|--:|
| before the fix | 1.30% | 0.010% |
| with the fix | 1.18% | 0.037% |
| and a repeat with under three timeouts left goes to two | 0.66% | 0.008% |
| or to three | 0.48% | 0.025% |

We left the copies out: 33 clients would send them at once, just where the machine has no CPU to spare. We also tried trusting probed validators with 1,024 repeats, but the model does not show the loss that this would prevent. A trace of real attempts is the next step.

**Mark.** `replay` with 100 in `scripts/campaigns/fault-campaign`, down to 97.9% and up to 10 s. We did not widen it, so the last two runs fail the campaign.

## In the simulator

    tidewater-lab sim --validators 100 --faults faults/replay.toml --hosts --cores 1 --slower 2 --rate 8000 \
        --seconds 35 --weight 16 --batch-interval-ms 1000 --block-interval-ms 500 --seeds 1

We patched the deadlines to 15 s, and each variant in. The cells are the share without a receipt, in one run on a33a3976. Changes that should not matter move the third column by over a point.

| `--slower` | 1.5 | 1.8 | 2 | 2, seed 2 | 2.2 |
|---|--:|--:|--:|--:|--:|
| unchanged | 0.01% | 0.10% | 2.4% | 3.5% | 17% |
| the pace and the margin of known-33 undone | | 0.04% | 3.4% | | 29% |
| F1's standing undone | | 0.05% | 2.9% | | 19% |
| D1 refuses nothing for its deadline | 0 | 0.13% | | | 34% |
| nor while two reserves are free | | 0.07% | 3.2% | 3.1% | 24% |
| the last call (F14) comes 10 s before the deadline | | | 2.8% | | |
| and also when all is slow | | | 3.5% | 3.1% | 34% |
| and no refusal while two reserves are free | | | 2.9% | 2.5% | |
| five peers are probed (limits-55) | | | 4.0% | | 12% |

**So the simulator shows no loss by our fixes.** Hosts that are a tenth slower lose over twenty times as many, which may be all that set the real runs apart.

**Traces.** Most of the failed transfers that we read had waited at a liar for 4 to 10 s. Their next attempt met the crash, another liar, or a network that needed 5 s.
D1 also refuses some that it could have paid: for a whole horizon of 6 s after any refusal, it asks for 6 s, even with four reserves free. But without that rule twice as many fail on the slowest hosts, and the milder form gained nothing clear. We kept it.

With an outage of 4 s, `--slower 1.5` and 25 s, the failures are mostly those sent from 3 to 8 s, as in the third real run. These runs have the fix of limits-55:

| | that outage, seeds 1 to 3 | `--slower 2`, seeds 1 to 3 | 2.2 |
|---|--:|--:|--:|
| unchanged | 0.38, 0.40, 0.37% | 3.7, 3.5, 2.6% | 13.5% |
| no refusal while two reserves are free | 0.38, 0.36, 0.41% | | |
| a lost transfer's last chance goes to two validators | 0.26, 0.31, 0.20% | 2.5, 2.7, 2.7% | 13.5% |
| and an author that uses under a step of its window asks for half the time | 0.18, 0.19, 0.18% | | |

We left the last row out, since we had not run it under overload.

**On the release, 2ddc45d4,** one run on an idle Xeon held: 99.98% were acked, and no client waited over 5.9 s.

## One more attempt

We ran it among 31 in the simulator, with deadlines of 15 s and `--slower 2.2` or 2.5. In a trace, every failed transfer was sent from 3 to 7 s, and all but two ended as past their deadlines.
By the rules, one that a liar takes at 3 s is late at 7 s, overtaken at 9 s and moved at 10 s. So its second attempt meets the crash at 12 s, and the network returns after its deadline.

| change in the SDK | acked, seeds 1 to 4 | seeds 5 to 12 |
|---|--:|--:|
| none | 98.89% | 99.84% |
| new transfers leave a validator after 0.6 timeouts | 99.84% | 99.68% |
| a timeout of 1.5 times the intervals, not 2 | 99.78% | |
| a quarter of F8's grace | 99.51% | |
| a last chance goes to three validators | 99.04% | |
| validators that have delivered are trusted with 1,024 repeats | 98.88% | |

The best change on the first seeds lost on fresh ones, so we kept none. The two columns also differ in `--weight`, 8 and 16.
