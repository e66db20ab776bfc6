# Small machines: the window, junk, and no CPU to spare

## The problem

[Without pooling](one-machine-again.md), a hundred processes on one machine took 7 s for a transfer, and failed `flood-within-cap`. We mended the refusals and `junk-parcels`.
**We did not get back to 77cd891.**

Every figure is one run on an EPYC with 32 vCPUs and no IFMA, with the campaign's options unless noted. Each build had a fresh machine. All but the first were built without link-time optimisation.
The trials were switches in a working copy, and are not in the history. "Gap" is the longest wait of one client, which may be 10 s. Of 280,508 transfers, 280 may go unacked.

## What we tried

| build | run | not acked | p50 s | gap s |
|---|---|--:|--:|--:|
| A: slots, the whole window, helping ÷ slowdown | `flood-within-cap` | **15,036** | 32 | **19.7** |
| | `junk-parcels` | **22,264** | 29 | **16.3** |
| | `replay` | **77,520** | 14 | 9.1 |
| | `all-lose-power` | 0 | 12 | 7.9 |
| B: window ÷ 2.5, batches of 1.5 s, at most two taken from an author in that time | `replay` | **147,337** | never | **10.5** |
| C: A, with the uncertified limit ÷ slowdown, a ban at 8 times the usual author, and late helpers declining | `flood-within-cap` | 24 | 17 | **13.1** |
| | `junk-parcels` | 0 | 5.7 | 4.3 |
| | `forge` | **539** | 26 | 9.0 |
| | `all-lose-power` | 0 | 12 | 9.0 |
| D: no slots, no batch over the uncertified limit, no ban, helping not divided | `flood-within-cap` | **977** | 25 | **13.4** |
| | the same with an early ban | 0 | 8.9 | 6.9 |
| | `junk-parcels` | 0 | 19 | **17.3** |
| | `forge` | 0 | 16 | 9.0 |
| | `forge`, intervals of 1,500 and 750 ms | 0 | 5.4 | 4.4 |
| **kept** (4a96b53, before it was rebased) | no faults, 12 s | 0 | 2.0 | 2.0 |
| | `one-validator`, 12 s | 0 | 1.2 | 0.6 |
| | `junk-parcels` | 0 | 6.3 | 5.5 |
| | `leaders-lose-power` | 0 | 2.5 | 7.5 |
| | `partition-no-quorum` | 0 | 19 | 6.2 |
| | `forge` | 25 | 22 | 9.97 |
| | `flood-within-cap` | 0 | 11 | **10.2** |
| | `leaders-equivocate` | 0 | 17 | **13.5** |
| 4a96b53, intervals of 1,450 and 725 ms | `leaders-equivocate` | 0 | 13 | 8.3 |
| | `flood-within-cap` | 4 | 12 | **13.4** |

We ran 77cd891 under one fault only: `flood-within-cap`, for 25 s with deadlines of 20 s. It left 74,469 unacked, with a gap of **10.5 s**. So that run may never have held on this kind of machine.

## What we kept, and why

- **The initial window is whole, and only the uncertified limit is divided.** One number had served for both. A slow machine carries less, but for longer, so the window must stay.
  What waits for checks must shrink, or certifying takes ten seconds.
- **A helper gives parcels half of each batch, and declines when its own batches are late.** With only the second rule, junk filled the machine before the first batch was seen to be late.
- **A flooder is banned, not only slowed.** A slowed flood stays in the socket buffers and goes on for a minute after the fault.
  The trial's ban, at 8 times the usual author, could have hit an honest one that spends its savings (D16) on an idle network. So the ban needs dates that no honest author makes.
  As with [rations](rations.md), this helps because our liars are greedy. One that keeps an honest pace gets the throttle's rate.
- **The SDK's timeout has the intervals as its floor.** We did not measure this alone.

## What lost

- **Slots.** Without faults p50 was 4.4 s (on a cold machine) and 2.2 s with them, and 1.7 and 2.4 s without. They used a little more CPU. The earlier gain did not repeat.
- **Longer intervals** helped `forge` and `leaders-equivocate`, and not `flood-within-cap`. They also lengthen every timeout, and we had not run the other faults, so the default stays. This is the next thing to try.
- **Dropping an author's third batch in an interval** made `replay` worse. Validators dropped different batches, and had to fetch them.
- **A shorter queue with 16 processes** on two vCPUs. At 10,000 a second it carried 2,100, against 8,000 with the kept code and 5,900 before. The machine was shared, so this is weak evidence.
- **Smaller caps in genesis** would be the simplest cure. The lab's floods are a share of the cap, so it would also weaken the tests. We did not try it.

Our wrong guess was that the window was all of it. Without faults the machine is nine tenths full, where pooling left a third free. Pooling depended on the pace, and we did not bring it back.

## Four validators

77cd891 and 4a96b53 in turn, for 8 and 7 s:

| | 77cd891 | now |
|---|---|---|
| at 350,000 a second, p99 ms | 320, 361, 383 | **458, 833, 1,767** |
| its cores | 5.6 to 5.7 | 6.0 to 6.3 |
| at 200 a second, p50 ms | 30.1, 29.9, 29.6 | 29.2, **31.8, 31.8** |
| of that, waiting for a block | 4.3 | 7.9 to 9.0 |

Neither is mended. At 350,000 the machine is full, and the new code needs about 9% more CPU. We have not found one place where it goes.
Without the leader's wait (L2) the p99 was 804 ms against 403, so that rule is not the cause.

Under the light load that wait costs 4 ms. But without it p50 was 29.3 ms against 27.6 (77cd891: 24.4), since there were more blocks and a quarter more CPU than the old code needs for as many.
We suspect the signature on each proposal.

On a Xeon with IFMA, 25dc094 was level with 77cd891 (`git show 57083689:results/one-machine/README.md`) at 350,000 a second. Under the light load it was still 4 to 6 ms slower, mostly in the wait for a block.

## Fewer batches in a backlog: tried, and not kept

We then looked for the waste, with 25dc094 on that Xeon (32 vCPUs). There is no single one. Under `leaders-equivocate`, an honest validator's CPU went to checks of certificates and votes (29%),
control links (17%), checks of peers' batches (17%) and the core thread (11%). Most of that is a fixed cost for each batch or block. The lab's own process took another eighth of the machine.

In most slow runs ordering took 1 to 2 s, and **certifying took 5 to 9 s**. Checks of peers' batches have the lowest priority, so they get what two blocks a second leave.
We believe that this explains the one client that waits so long. Its own validator is faulty, so it first waits for the SDK's timeout of 3 s, and then for a probe to be certified. We did not trace such a client.

The trial: an author with two unexecuted batches seals every 3 s, in place of every second, unless its batch is full. It is not in the history.

**The machine was not quiet.** Simulators used up to 8 vCPUs, and runs marked † overlapped with compilers, which used more. The table has every run that ended. P1 to P7 held in all.
"Frozen" is the code of 25dc094. Only the first row was built with link-time optimisation.

| run | vCPUs | code | not acked | p50 s | gap s |
|---|--:|---|--:|--:|--:|
| `leaders-equivocate` | 32 | frozen †; 24 rounds failed | **26,657** | 23 | **16.7** |
| | 32 | frozen | 0 | 8.7 | 8.2 |
| | 32 | trial | 0 | 6.7 | 5.3 |
| | 32 | trial, from three unexecuted batches | 0 | 7.3 | 8.2 |
| | 32 | the same, and the leader's timeout 1.5 s longer | 0 | 4.4 | 6.4 |
| | 24 | frozen † | **37,495** | 31 | **24.5** |
| | 24 | trial, with a block interval of 1 s † | 186 | 18 | **13.6** |
| `flood-within-cap` | 32 | frozen | 0 | 3.6 | 6.1 |
| | 32 | trial | 0 | 3.7 | 8.1 |
| | 32 | trial from three, and the longer timeout | 0 | 1.8 | 5.5 |
| | 24 | frozen | 6 | 13 | **11.7** |
| | 24 | trial | 0 | 3.6 | 6.0 |
| `forge` | 32 | frozen, beside simulators | 0 | 15 | **13.1** |
| | 32 | trial † | 102 | 21 | **16.3** |
| | 32 | trial † | **45,825** | 40 | **20.5** |
| | 24 | frozen | 0 | 3.0 | 6.9 |
| | 24 | trial † | 0 | 14 | 7.6 |
| | 24 | trial † | **47,353** | 32 | **15.3** |

In a fifth `forge` of the trial †, over **30,000** transfers failed. We stopped it before its logs were checked. We stopped three other runs early, to free the machine. We did not run `replay`.

The trial cut the batches by a quarter under `leaders-equivocate`, and helped there. Under `flood-within-cap` it won one pair and lost one.
Under `forge` it was worse every time. But each of those runs met a compiler, and neither frozen run did, so we cannot tell harm from noise. We did not keep a change that we could not show to be safe.

## On a quiet machine: who waits, and why

We repeated that trial ("fewer batches"), and tried the checks of peers' batches at niceness 5 and 3 in place of 10. Each change acts only where the slowdown is over 1.
"Unchanged" is the code of 3eb698f. All were built without link-time optimisation, and ran on the Xeon with IFMA. Nothing compiled meanwhile, and one simulator used one vCPU during the first runs.

**On 32 vCPUs this machine is too quick for the unchanged code to fail.** So we also confined the runs to 24, where the lab chooses intervals a third longer.
The table has all 16 runs, one for each row. P1 to P7 held in all. The two stages are means.

| run | vCPUs | code | not acked | p50 s | certify s | order and commit s | gap s |
|---|--:|---|--:|--:|--:|--:|--:|
| `leaders-equivocate` | 32 | unchanged | 0 | 4.2 | 1.1 | 1.2 | 5.9 |
| | 32 | fewer batches | 0 | 3.9 | 1.1 | 1.2 | 8.0 |
| | 32 | niceness 5 | 0 | 6.1 | 0.7 | 1.7 | 8.6 |
| `flood-within-cap` | 32 | unchanged | 0 | 1.2 | 0.3 | 0.4 | 5.2 |
| | 32 | fewer batches | 0 | 1.4 | 0.3 | 0.4 | 5.1 |
| | 32 | niceness 5 | 0 | 2.3 | 0.7 | 0.6 | 6.2 |
| `forge` | 32 | unchanged | 0 | 1.9 | 0.5 | 0.8 | 4.8 |
| | 32 | fewer batches | 0 | 2.2 | 0.7 | 0.7 | 5.3 |
| | 32 | niceness 5 | 0 | 2.2 | 0.5 | 1.0 | 5.0 |
| | 32 | niceness 3 | **7,487** | 19.7 | 0.6 | 11.2 | **14.3** |
| `leaders-equivocate` | 24 | unchanged | 0 | 12.9 | 4.3 | 1.3 | **10.3** |
| | 24 | fewer batches | 0 | 3.8 | 1.3 | 1.0 | 4.2 |
| `flood-within-cap` | 24 | unchanged | 0 | 2.6 | 1.0 | 0.6 | **11.6** |
| | 24 | fewer batches | 0 | 2.5 | 0.9 | 0.6 | 6.5 |
| `forge` | 24 | unchanged | 0 | 2.8 | 1.0 | 0.9 | 4.5 |
| | 24 | fewer batches | 0 | 2.5 | 0.7 | 0.9 | 5.5 |

### Who waits

For 14 runs we read each client's record of when it sent each transfer and got its receipt. The record does not say which validator served it. We lost the first two records, both of `forge` on 32 vCPUs.

In 12 of the 14, **the client that waited longest sat beside a faulty validator.** The other two runs had fewer batches. We saw two kinds of wait.

- **At the start of the fault**, in 13 runs. The wait of 10.3 s began 1.6 s after the fault. It ended with transfers that were sent 4 s into it, which is the SDK's timeout on 24 vCPUs, and they took 6 s.
  That fits our earlier belief: one timeout, and then one trip through a saturated network. In that run the median client of a faulty validator waited 8.2 s, and that of an honest one 5.0 s. So it is not one unlucky client.
- **After the load has ended**, in one run. The wait of 11.6 s was for a single transfer, sent at 32 s and acked at 55 s, long after the flood. No other client waited over 7.2 s.
  We suspect the probes (F10). A client with one transfer left sends one probe in each timeout, and a third of the validators were flooders, which may still have been banned. We did not confirm this.

### What we conclude

- **A higher priority for checks loses.** At niceness 5 the gap was longer under all three faults. At 3, `forge` collapsed: certifying stayed quick, and the wait moved to ordering.
  We had guessed that the checks starved. More likely their delay is what makes authors seal less often (D3), and so protects ordering.
- **Fewer batches is the best candidate, and is not proven.** In the one pair where certifying took seconds, it cut the gap from 10.3 to 4.2 s. Where the machine kept up it gained little, or cost up to 2 s,
  since a client may wait for the longer interval too. The earlier collapses under `forge` did not repeat, though its gap was 0.6 and 1.0 s longer.
  Its win under `flood-within-cap` on 24 vCPUs may be luck: it does nothing for a last transfer, and at the start of the fault the gaps were 7.2 and 6.5 s.
- **We kept neither, and the bug stays open.** One run for each row cannot separate small differences from noise.

Next, run fewer batches several times on the EPYC, with `replay` and `junk-parcels` too. Reproduce the last transfer's wait in the SDK's tests, and try several probes of the same transfer in each timeout.
A longer timeout for the leader is still open, and must also be run against silent and stalling leaders.
