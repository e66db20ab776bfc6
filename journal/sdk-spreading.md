# A large bank spreads its transfers, and the SDK loses some rules

The rules as they are now: [docs/failover.md](../sdk/README.md#failover-and-backpressure). Before is the dispatcher of ba834d8.

## The problem

On 100 hosts, banks of very unequal size had a p99 of 10.8 s, against a target of 1.5. Each sent first to its own
validator. The largest bank's validator refused as "behind" and "busy", and the bank's client was late in handing
transfers to the SDK. A validator may put 3,300 transfers a second in its batches, and that bank sent ten times as many.

We found two costs, both on the one host that this bank shares with its validator.

- **The SDK sent one message for each transfer.** It scattered what was refused at random, and ranked 100 validators for each.
  In the dispatcher's own model, 120,000 transfers left in 104,886 messages.
- **The validator did all the work for them.** It checked every signature, handed the excess to other authors, searched their
  batches for it, and relayed every receipt.

We did not reproduce the 10.8 s. The simulator does not delay the client's own task, and gives the old code 1.4 s.
So it is likely, and not shown, that these two costs were the cause.

## The options

1. **Leave it to the hand-off.** That is the old way, and stays for a bank that talks to one validator only.
2. **Spread ahead of time** (1bd7449). A client that offers over 80% of the cap in genesis sends everything to the validators that hold the
   fewest, in runs. If the first attempt must go to its own validator, it marks it *sheddable*, and the validator refuses it unchecked.
3. **The same, over the nearer two thirds** (761ad40). This won.

The simulator, with 100 hosts, `--banks 0.25 --via --warm-up 0`, 5 or 6 s from idle. Figures are ms, for seed 0 and then seed 1.
The smallest banks have only some 30 simulated transfers each, so the worst client's figure is rough.

| | p99 | p99 of the first second | worst client's p99 |
|---|--:|--:|--:|
| 1, hand-off | 1,374 | 1,264 | 1,697 |
| 2, over all | 1,245; 1,207 | 1,385; 1,288 | 1,552; 1,349 |
| 3, the nearer two thirds | 1,039; 1,056 | 1,077; 1,089 | 1,240; 1,567 |

Before the simulator's hosts were fitted to real ones, they had CPU to spare, and the hand-off was *quicker* than option 2 (968 against 1,036 ms).
It costs one trip to a helper, where spreading costs a round trip. Spreading wins only by the CPU that it saves.

Ten real processes with the cap of 100, and 9,000 a second through validator 0, for 10 s. Two runs of each, in turn, on a very busy machine:

| | CPU of validator 0 above the others' | p99 | the generator's CPU |
|---|--:|--:|--:|
| before | 1.2 s, 1.4 s | 773, 677 ms | 2.2 s |
| after | 0.5 s, 0.6 s | 608, 411 ms | 2.3 s |

At 15,000 a second, which the machine could not carry just then, two runs of option 2 had a p99 of 1.5 and 5.9 s, and one of the old code 0.7 s.
The load from other work was not the same, and we could not tell the two apart.

In the dispatcher's model, 30,000 a second from idle leave in 6,012 messages, and the slowest takes 1.1 s where it took 1.8.

## What was removed

To send to the validator that holds the fewest does by itself what several rules did. A censor or a slow validator holds many, so it gets few.

| removed | in its place |
|---|---|
| three grades of repute, trials of one transfer in 200, strikes, probation, and the voiding of old proofs | ejection, for a time that doubles |
| stakes on trust, the memory of a crowd, and the limit of one for a validator not yet heard from | at most twice what the median validator holds |
| narrowing the window after a closed connection | nothing: backoff is enough |

We were advised to drop probation and keep the trials. We did nearly the opposite, because only the preferred validator ever got trials. A large bank needs
all the others back too.

Then we switched off 26 conditions, one at a time, and ran the dispatcher's tests. Five went (9e1226c). The figures are the worst p99 in
the three stories of 16 clients (forgers, dead, censors), and the slowest transfer when a tenth is censored, in ms.

| | forgers | dead | censors | a tenth censored |
|---|--:|--:|--:|--:|
| ba834d8 | 3,130 | 3,674 | 5,715 | 5,728 |
| with ejection | 3,183 | 3,755 | 5,871 | 6,256 |
| less: ranking by who was tried | 3,107 | 3,557 | 5,943 | 6,256 |
| less: a second estimate of the timeout ("allowance") | 3,183 | 3,755 | 5,871 | 6,256 |
| less: three lower limits on a silence | 3,183 | 3,755 | 5,905 | 6,516 |
| less: grades of credit for a receipt | 3,183 | 3,755 | 5,871 | 6,256 |
| less: blame for being passed by a probe | 3,237 | 3,808 | 5,871 | 6,256 |
| less all five | 3,050 | 3,554 | 5,867 | 6,516 |

In 10,000 seeded plots the longest wait has a median of 1.8 s, a 99th percentile of 7.1 s and a worst of 11.1 s. In 30,000 before, these were 1.8, 6.8 and 12.3 s.
The dispatcher has 38 named constants where it had 46. It is hardly shorter (1,600 lines for 1,650), since spreading is new.

## What had to stay, and what got worse

- **The retry budget.** Without it, clients whose validator died have a p99 of 4.2 s, over their test's 4.0.
- **The median.** Without it, censors swallow a backlog (6.5 s, over 6.0).
- **Not counting receipts from before a refusal.** No test missed it, and we had removed it. Then the simulator's heal after an outage drew three times the refusals
  (about 40,000 against 13,000 in 2 s). It came back.
- **Preferring the near for every failover** failed the test in which the 33 nearest turn bad. It now applies only when room is lacking.
- **Worse:** when a third censor *and* the network stalls, clients of honest validators now have a p99 of 4.3 to 4.7 s, and had 2.5 to 3.2. They leave their validator
  during the stall, and over 1% of their transfers meet a censor. The worst client is about the same, and is within 0.15 s of its test's limit.
- **Worse:** a liar that behaves for 64 s wins back the shortest ejection. Probation remembered it for 15 minutes.

## What the SDK does not decide

- **Bursts.** Three times the rate for a second gives 2.3 s with the old dispatcher and 2.2 to 2.6 with the new ones, because the hosts run out of CPU.
  To let such a burst stay at home for a whole second gained nothing. To keep what is refused near did (2,507 to 2,240 ms).
- **The heal.** With 31 simulated validators, both carry about 270,000 a second after 15 s without a quorum. About 1% of the transfers are copied then, mostly as probes.
  With 100 it looks much worse: see below.
- **A third down or forging.** Every certificate then waits for the slowest honest host. See [the simulator's hosts](simulating-hosts.md).

## The targets, in the simulator

Both dispatchers on the validators of d31ffbc, with 100 hosts. One run each, with seed 0, in ms. None of this has been seen on real hosts.

| run | before | after | target |
|---|--:|--:|--:|
| unequal banks with `via`, from idle: p99, and the worst client's | 1,174; 1,319 | 980; 1,090 | 1,500 |
| the same: the worst second | 1,256 | 1,053 | 1,500 |
| `hosts-bursts`: p99 | | 1,733 | 2,000 |
| `hosts-forge`, 16 s: p99, and the share carried | 2,104; 93% | 2,282; 92% | 2,500; all |
| `hosts-third-returns`: p99 from 5 to 12 s after the fault | 1,780 | about 1,400 | 1,600 |
| the same: the worst second on their return | | 2,815 | 2,000 |
| `hosts-heal`: receipts a second, from 2 to 5 s after the heal | 225,000 | 225,000 | 250,000 |
| the same, from 2 to 9 s | | 248,000 | 250,000 |
| the same: copies sent | 3.8 million | 9.0 million | no storm |

**Open: hedged requests after a heal.** Those copies are mostly F11's. A transfer that is refused eight times goes to several validators at once, whatever their
windows, and most of them refuse it too. These runs exaggerate that, since one simulated transfer stands for 64, and so the least window does too. With 31 validators and 16 for one,
there were 139 such copies in all. But the new dispatcher makes over twice as many as the old, and we do not know why. To count 32 refusals for a setback only cut them to 6.6 million.

## The load generator

Its profile is flat, at about 20 µs a transfer on a busy machine, of which signing is a quarter. It now signs up to a million transfers before the load starts,
while the host is idle. With a trace, it had read the whole file twice before it started. It now reads only the last row.
