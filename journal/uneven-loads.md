# Uneven loads that we had not tried

The table of targets has one burst and one set of unequal banks. Real traffic will be uneven in other ways, and faults will come on top.
So we wrote more shapes (`scripts/bench/uneven-load`), and taught the simulator to send a trace. Every bank in them sends first to its own validator.

All runs have 100 simulated hosts, 150,000 transfers a second and 12 s of load, of which 2 s are warm-up. Faults begin at second 4.
Each figure is one run with seed 0, in ms, unless it says otherwise. None of the changes had run on real hosts when this was written.

## Without faults, nothing collapsed

With the code of ace95a6:

| shape | p99 | worst bank's p99 |
|---|--:|--:|
| one bank has half; has all | 993; 1,122 | 1,348; 1,122 |
| a third of the banks have all | 1,027 | 1,484 |
| a fifth of the banks have all, and another fifth every 2 s | 1,121 | 1,339 |
| a bank with a tenth sends ten times as much for a second | 1,131 | 1,231 |
| one transfer in ten also goes to two other validators | 1,187 | 1,714 |

Two more ran after the first two changes below. A bank with a quarter that does not use the SDK had a p99 of 1,278 overall (`hot-quarter --cores 4`).
When one bank offered 315,000 a second, more than the network carries, its own waits grew, and the 99 small banks kept a p99 of 1.6 s.

## With faults, three things did

### A named validator that drops transfers

A bank that must try its own validator first waited for it with every transfer, even after the SDK had ejected it. It now sends a second copy at once (F3, 085762c).

| | before | after |
|---|--:|--:|
| the dispatcher's model, behind a censor: p99 | 3,203 | 798 |
| 33 censors: p99 in the last second | 4,132 | 1,967 |
| ten real processes, and the bank with half of the load behind a censor: p99 | 726 | 184 |

A copy is dear if the validator was ejected in error. So the first attempt is marked sheddable, and is taken only out of spare room.

### The simulator had hidden the other two

One simulated transfer stands for 32, but the SDK counts its windows and its retry budget in transfers. So the simulator gave every bank 32 times too much of both.
For the runs below we divided those three numbers by the weight, which was 16, in a patch that we did not commit. **The simulator still has this flaw.**

**A validator refused less than it could seal.** A bank with half of the load never caught up after a third had lost power. It got about 900 a second
through each validator, where 2,500 were free. Receipts come block by block, so the bank refilled each window in a clump. The busiest client could queue only about 460 transfers,
though the next batch had room for 1,060. So the clump's end was refused, and each refusal stopped the window from growing for a round.

| option | p99 | p99 in the last second |
|---|--:|--:|
| as it was | 4,663 | 4,729 |
| the SDK spaces what it sends to a busy validator | 3,253 | 2,683 |
| every client may queue the next batch | 2,987 | 1,752 |
| both | 2,805 | 1,524 |
| **the busiest may queue the next batch, and the others more** (D2, cb51663) | 2,797 | 1,295 |

The last keeps the favour for light clients: in `overload` 97.5% of their transfers got through. Spacing added nothing to it (3,209 against 3,172, when one bank has all), so we left it out.

It also changes even loads. These runs had a weight of 32 and 12 or 14 s of load, and each figure is one seed's p99:

| | before | after | after, but with less favour |
|---|--:|--:|--:|
| 200,000 a second with 33 down | 3,026; 2,656 | 2,445; 1,798 | 3,022; 1,933 |
| 33 withhold, flood, lead slowly and lie | 5,434 | 3,704 | 5,203 |
| **260,000 a second, which got worse** | 1,301; 1,482; 1,492 | 1,590; 1,609; 1,622 | 1,645; 1,607; 1,636 |

Near capacity there are now hardly any "busy" refusals. We think that those few used to steer clients away from slow hosts. We took that loss for the gain under faults.
The simulator is much harsher on liars than hosts were, so expect a smaller gain there.

**Windows that had fallen to one took many rounds to grow.** A bank with a fifth of the load met a burst and two changes of leader, among 33 liars. Each validator refused it at a moment when it held nothing of the bank's.
The bank then sent 2,000 to 7,000 a second for 4 s, with about 200,000 waiting and hardly any refused. The retry budget exists for this, but its 4,000 transfers were 0.13 s of that bank's traffic.
A large client's new transfers now refill it (F4, 30495f2).

| | before | after |
|---|--:|--:|
| that run: p99 | 9,629 | 5,658 |
| half of the load is one bank's, and there is no quorum for 2 s: p50 | 2,126 | 1,526 |
| the dispatcher's model: p99 from 4 s after all had refused | 2,376 | 809 |
| ten real processes, overloaded by one bank: receipts a second, two runs | 65,600; 66,400 | 68,200; 62,800 |
| the same: refusals | 77,000; 96,000 | 137,000; 196,000 |

The price is twice the refusals under overload. We also thought of remembering half of the old window, as TCP does. By our arithmetic that still needs six rounds, so we did not build it.

## A burst at every bank is a matter of capacity

On real hosts, a second at three times the rate gave a p99 of 2.5 s. Retries wasted little: of 3.7 million transfers, 2,400 were copied, and there were 99,000 refusals.
In the simulator the slowest hundredth had mostly been sent once, to three or four slow hosts, which then took 2 to 4 s.

We did find one waste. In such a burst every bank spreads over its nearer two thirds (F2), and the central validators are near to all.
On hosts those in the UK and the Emirates refused about 2,000 transfers each as busy, and most others about 250. But no remedy gained much.
We used 3.4 times the rate, since the simulator carries more than the hosts did.

| p99, with the change to D2 unless noted | seed 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| without it | 2,353 | 2,269 | 2,397 | 2,211 | 2,335 |
| with it, which halves the refusals | 2,406 | 2,287 | 2,420 | 2,176 | 2,270 |
| a bank keeps 80% of the cap at home, and spreads only the rest | 2,342 | 2,293 | 2,597 | 2,206 | 2,203 |
| a bank spreads over all validators | 2,116 | 2,181 | 2,287 | 2,218 | 2,217 |

The last gains 5%, but [costs a lone large bank 15%](sdk-spreading.md#the-options). A bank cannot tell in time which case it is in. In single runs, a target delay of 1 s (D4) was 11% worse.
Allowing only 450 ms of the cap without a certificate was 11% better, but [hosts had rejected](holding-the-target.md#the-first-visit) a narrow limit under forgers. We kept none of these.

## The worst bank on real hosts

The bank with a p99 of 2.4 s sat beside validator 34, whose slow host fell behind once, in second 14, and refused 2,800 transfers as "behind". The next worst bank had 1.35 s.
Finding that took every host's own summary, so the report now has a row for each bank.

## What is left

- **The first seconds of a fault.** With 33 censors, transfers sent at the onset wait up to 6 s. A censoring leader stalls the network, which lengthens the SDK's timeouts just when it needs them.
  With 33 without power they wait up to 4.6 s: a bank that has never talked to the others fails over to dead ones too, and gives a new connection longer to answer.
- **A large bank bears an overload alone.** That is what fair queueing is for, but its p99 is then several seconds.
