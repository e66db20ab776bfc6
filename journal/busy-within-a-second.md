# Repeats, and "busy" within a second

## The problem

On 100 hosts with withholders, a fifth of all executed bytes took no effect, and nobody knew who had made them. We suspected parcels.
Under twice the capacity, the caller heard "busy" after 15 s, and accepted transfers waited as long ([the baseline](starved-hosts.md#the-baseline)).

All figures here are simulated, with one run each unless a row says more. The command is

    tidewater-lab sim --validators 31 --seeds 100 --weight 128 --situation starved-third-withholds

## Who makes the repeats

The simulator now follows each copy from its client to its batch. These are percentages of all that was ordered, at 93b5f2b4.

| `starved-` | validators | clients | parcels | authors | liars |
|---|--:|--:|--:|--:|--:|
| `third-withholds` | 31 | 8.4 | 1.8 | 1.5 | 0.4 |
| the same | 13 | 11.3 | 0.1 | 0.7 | 0 |
| `third-down` | 31 | 6.3 | 0.1 | 0.5 | 0 |
| `third-slow` | 13 | 3.0 | 0.1 | 0.5 | 0 |

So we saw an eighth, and not a fifth. **Our guess was wrong: it is the SDK, and not the parcels.** Nothing was ordered after its deadline. We then counted the SDK's copies by rule, with a patch:

| copies, in simulated transfers | F8: silent | F9 | F10: probes | F11: hedges |
|---|--:|--:|--:|--:|
| `third-withholds`, 31 | 1,745 | 64 | 1,485 | 81 |
| the same, 13 | 4,022 | 194 | 1,414 | 1,276 |
| `third-down`, 31 | 682 | 0 | 4,765 | 91 |

**What the simulator hides.** Its clients run the real dispatcher, but one transfer stands for 128. So four probes weigh 512, a window of 16 is 2,048, and a budget of 8,000 was never spent.
Probes therefore added 3 to 6% of load to every starved run, which 31 real clients would not. Thousands of small clients would. It runs neither Java nor Python, and its callers send again at once after "busy".

## What each change gained

| change | run | before | after |
|---|---|--:|--:|
| One probe in place of four while receipts come, and no hedge after a prompt refusal. We did not run these two apart | `third-slow`, 13: copies, in thousands | 478 | 127 |
| | the same: clients' repeats | 3.0% | 0.6% |
| The overload rule, F16 | `overload`, 31: refused after, p50 / p99 | 15.0 / 15.3 s | 0.36 / 0.78 s |
| | the same: accepted, p99 | 17.8 s | 4.5 s |
| No guesses beyond a window in an overload | `overload`, 13: carried, thousands a second | 134 | 200 |
| | the same: refusals, in millions | 147 | 7 |
| Nor once a backlog has lasted 3 s. We kept 2 s | `third-down`, 13: carried; refusals | 87; 7.1 | 99; 2.7 |
| All of them | seven on a tenth of a core restart (known-26): longest gaps of ten seeds | 13 to 47 s | 2.9 to 5.6 s |

The first change's runs also had one that we did not keep, `LostUpTo` below. The overload rule's "before" is a build in which it never fired.
The old SDK carried 161 in that overload of 13, with 16 million refusals. All these runs have the validators from before the one controller.
The remaining wait of accepted transfers is inside the validators.

## How an overload is told from a fault

A client sees the same backlog in both. But after a fault the backlog drains, and a caller that does not send again loses each payment that is refused.

| option | why not |
|---|---|
| Refuse whatever has waited for 1 s | The tests of stalls allow backlogs of 7 to 17 s without one refusal. We did not build it. |
| Say "busy" as a notice, and keep trying | Old programs hear nothing, and all transfers still wait. |
| More is handed in than the best two seconds have brought | Built. Receipts come in waves, and one wave passed for the capacity. It never fired in the simulator. |
| The same, without asking who is busy | 5 of 400 plots failed: a new client among liars has no good second to compare with. |
| Count only validators that are not ejected | It seldom fired, because an overload ejects nearly all for slowness. |
| **More than a second without a backlog has brought, while f+1 are busy and one of them delivers** | kept |

It takes three seconds, because one burst can fall into two. **So the first refusals of an overload come 3 to 4 s after it begins,** and only the later ones within a second.
A fault that lowers the capacity under a constant load becomes an overload after about 18 s.

In an overload the newest go first. A caller that sends again at once would otherwise keep every transfer waiting for most of its deadline.
The cost is that a short deadline goes last, as it did before.

**The rule alone made things worse.** With callers that send again at once, and without the old budget, guesses flooded the validators: 134 against 161. Hence the row above.

## What was removed, and what had to stay

We switched off one condition at a time, and ran the dispatcher's tests with unchanged limits.

| without | result |
|---|---|
| the retry budget; the second queue for repeats; "little time left goes last"; setbacks for refusals; the wait after overtaking | All hold, but for the second queue's own test. Removed. |
| narrowing a window after "busy" | Seven fail, most with storms of refusals. So the window still judges load, and does not only guard against liars. |
| guesses beyond a window, also after an outage | two fail |
| F14; ejection for slowness; shared turns; `is_stuck`; the wish for a proven validator; `is_draining` | one fails for each |

- **One probe from the start** raised the p99 beside liars on seven small hosts from 2.8 to 3.1 s, as the mean of 24 seeds, and the worst from 3.8 to 5.5 s. With four in the first round it is 2.9 and 4.1 s.
- **The censors' test has no margin.** With six other seeds, its p99 was 5.9 to 6.2 s with four probes, where 6 s are allowed. It is 5.88 to 5.96 s without the wait after overtaking.
- **`LostUpTo`: move only the late attempts of a silent validator,** and not all. Clients' repeats with withholders fell from 11.3 to 8.7% among 13. But the censors' test failed, so we left it out.

## What is left

- A validator that waits for withheld batches is silent, so F8 moves transfers that are safe. That is most of the remaining repeats.
- Java and Python ask another validator after 2 s, however slow the network is.
- A request over HTTP that was accepted in part is answered as a whole, so Java can hear "busy" only with the others' receipts.
- limits-17 is about clients that repeat on a timer, and campaign-41 needs 100 processes. We changed nothing for the first, and did not run the second.
