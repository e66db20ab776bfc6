# Where the time goes

The newest tables, before and after the change of flow control that followed a2ceeff6, are in [Needed members, on 100 hosts](needed-members-on-hosts.md#where-the-time-goes).

## The question

With 100 validators on 100 hosts at 150,000 transfers a second, which phase holds a receipt up, calm and with a third down? How far is that from what the round trips allow, and which hosts are last, and why?
One machine cannot say: its 32 cores carry a tenth of that load with 100 validators, and they share one disk.

## Method

100 hosts of 4 vCPUs (AMD EPYC, with IFMA; later visits got slower kinds), shared with other tenants, over the reference round trips, with packets of up to 60,000 bytes. Each runs a validator, its archive on the same disk, its bank's client, and a tunnel that adds the delays.
The load is 150,000 a second with `--banks 0.1 --hot-wallets 2:0.2`, 4 million wallets and deadlines of 20 s. Faults strike 33 random validators in second 7. Each figure is **one run** of 15 to 42 s. Tables count from second 5 if calm, and else from second 11.
[The lab](../lab/README.md#where-the-time-goes) says how they are recorded and made.

**The limit** is computed from the round trips alone, for the validators that were up, with the best leader. A transfer makes five one-way trips: the push, the statements to the leader, the proposal, the votes and the commit votes. Three of them wait for the 67th message.
We count nothing for intervals, computing or syncs. On a healthy host the four pairings and three syncs on that way take about 15 ms. No design that keeps P2 can be quicker than one round trip to a quorum.

## The first table: b23c384e

| | carried a second | p50 / p99 ms | five trips | times that limit | one round trip |
|---|--:|--:|--:|--:|--:|
| calm | all | 611 / 912 | 434 / 518 | 1.4 / 1.8 | 205 / 307 |
| a third killed; other tenants take 1.5 to 1.9 cores from three survivors | all | 1,195 / 1,863 | 628 / 682 | 1.9 / **2.7** | 283 / 338 |
| a third killed; we take half of three survivors' cores, and other tenants most of the rest from one | **39,000, after a stop of 7 s** | 9,200 / 18,400 | 628 / 682 | **15 / 27** | 283 / 338 |
| a third killed for 15 s, with three such survivors | **115,000, and 25,000 at the end** | 2,400 / 15,900 | 434 / 518 | **6 / 31** | 205 / 307 |
| a third withhold, and read old history | all | 1,225 / 4,171 | 628 / 682 | 2.0 / **6** | 283 / 338 |
| 450,000 offered | 268,000; refusals take 1.15 s at p99 | 2,051 / 4,416 | 434 / 518 | **5 / 9** | 205 / 307 |

Waits are of the transfers that were acked. P1 to P7 held in all runs but the one with withholders, whose check is incomplete. All 67 honest hosts found nothing there. But a liar's host must read a log from afar: 17 did not finish in 140 s, and one gave up when a read timed out.

### Single transfers

Calm:

| mean ms | in all | to the seal | to the proposal | to the commit | to the results | to the receipt |
|---|--:|--:|--:|--:|--:|--:|
| typical | 611 | 56 | 242 | 299 | 7 | 8 |
| slowest 1% | 1064 | 250 | 267 | 427 | 104 | 15 |

A third killed:

| mean ms | in all | to the seal | to the proposal | to the commit | to the results | to the receipt |
|---|--:|--:|--:|--:|--:|--:|
| typical | 1196 | 98 | 483 | 548 | 37 | 30 |
| slowest 1% | 2052 | 573 | 752 | 599 | 76 | 52 |

### Phases

Each cell is the median over about 800 batches. *Its own delay* is what a validator added in that phase, beyond the wire and beyond waiting for the phase before. For a vote, that is the time since it had the proposal. For the commit, it is the time since the 67th commit vote could have come.
The gap from 90% to the last is the long tail. The rows of the statements count only those who sent one before the batch was ordered.

Calm:

| ms since the seal | half / 90% / last | the limit | its own delay: half / 90% / last | that last, at p99 | most often that last |
|---|--:|--:|--:|--:|--:|
| push arrived | 81 / 142 / 579 | 60 / 118 / 142 | 13 / 25 / 526 | 6852 | 83 (79%), 69 (7%), 49 (2%) |
| checked | 84 / 144 / 1417 | 60 / 118 / 142 | 1 / 5 / 310 | 3971 | 83 (37%), 69 (34%), 73 (3%) |
| synced | 90 / 152 / 1572 | 60 / 118 / 142 | 5 / 11 / 163 | 683 | 83 (54%), 69 (35%), 73 (3%) |
| sent the statement | 127 / 198 / 257 | 60 / 118 / 142 | 42 / 73 / 81 | 149 | 73 (4%), 64 (3%), 61 (3%) |
| the leader had it | 198 / 279 / 349 | 124 / 194 / 232 | 5 / 10 / 29 | 160 | 13 (32%), 69 (17%), 73 (7%) |
| certificate | 209 / 209 / 209 | 150 / 150 / 150 |  |  |  |
| proposed | 232 / 232 / 232 | 150 / 150 / 150 | 21 / 21 / 21 | 95 | 35 |
| proposal arrived | 300 / 326 / 453 | 210 / 234 / 241 | 6 / 10 / 131 | 874 | 83 (64%), 69 (14%), 14 (6%) |
| voted | 312 / 340 / 501 | 210 / 234 / 241 | 10 / 24 / 76 | 197 | 83 (43%), 69 (13%), 49 (8%) |
| executed | 324 / 361 / 4952 | 210 / 234 / 241 | 10 / 29 / 4351 | 6361 | 83 (88%), 69 (6%), 14 (2%) |
| sent the commit vote | 418 / 456 / 613 | 300 / 344 / 374 | 11 / 24 / 197 | 562 | 83 (63%), 69 (19%), 97 (4%) |
| committed | 527 / 550 / 708 | 414 / 441 / 446 | 7 / 14 / 162 | 681 | 83 (72%), 69 (11%), 73 (4%) |
| had the results' signatures | 533 / 560 / 4965 | 414 / 441 / 446 | 4 / 13 / 4302 | 6153 | 83 |

A third killed:

| ms since the seal | half / 90% / last | the limit | its own delay: half / 90% / last | that last, at p99 | most often that last |
|---|--:|--:|--:|--:|--:|
| push arrived | 91 / 140 / 186 | 60 / 118 / 142 | 16 / 30 / 92 | 399 | 69 (25%), 83 (14%), 98 (10%) |
| checked | 94 / 144 / 199 | 60 / 118 / 142 | 2 / 6 / 19 | 97 | 69 (12%), 83 (9%), 11 (7%) |
| synced | 97 / 153 / 228 | 60 / 118 / 142 | 5 / 12 / 48 | 219 | 69 (34%), 83 (12%), 74 (9%) |
| sent the statement | 143 / 209 / 284 | 60 / 118 / 142 | 47 / 78 / 100 | 196 | 69 (9%), 83 (5%), 28 (3%) |
| the leader had it | 208 / 287 / 384 | 124 / 196 / 232 | 4 / 10 / 31 | 359 | 83 (18%), 69 (17%), 74 (9%) |
| certificate | 384 / 384 / 384 | 232 / 232 / 232 |  |  |  |
| proposed | 460 / 460 / 460 | 232 / 232 / 232 | 64 / 64 / 64 | 194 | 41 (74%), 35 (26%) |
| proposal arrived | 531 / 555 / 594 | 292 / 317 / 324 | 5 / 12 / 43 | 276 | 74 (17%), 83 (15%), 69 (13%) |
| voted | 541 / 574 / 653 | 292 / 317 / 324 | 10 / 26 / 66 | 186 | 69 (23%), 83 (23%), 98 (11%) |
| executed | 565 / 622 / 878 | 292 / 317 / 324 | 21 / 51 / 231 | 769 | 69 (31%), 83 (14%), 17 (13%) |
| sent the commit vote | 780 / 830 / 889 | 465 / 492 / 492 | 21 / 43 / 105 | 263 | 69 (17%), 83 (15%), 17 (14%) |
| committed | 1007 / 1056 / 1087 | 628 / 655 / 662 | 13 / 29 / 68 | 235 | 17 (17%), 83 (12%), 69 (12%) |
| had the results' signatures | 1049 / 1090 / 1268 | 628 / 655 / 662 | 12 / 52 / 197 | 790 | 69 (30%), 17 (16%), 83 (14%) |

### What the machines did

Of 4 cores, from the kernel's counters. *Other programs* are nearly all the tunnel. The last three rows are not shares of the cores. The hosts named are those that were most often last.

Calm:

| cores | mean | half / 90% / most | host 83 | host 69 | host 13 | host 73 | host 49 |
|---|--:|--:|--:|--:|--:|--:|--:|
| the validator, computing | 0.99 | 1.00 / 1.10 / 1.17 | 0.91 | 1.01 | 1.04 | 0.94 | 0.97 |
| the validator's links | 0.27 | 0.26 / 0.33 / 0.39 | 0.39 | 0.32 | 0.36 | 0.29 | 0.29 |
| the bank's client | 0.09 | 0.09 / 0.14 / 0.17 | 0.15 | 0.14 | 0.12 | 0.15 | 0.08 |
| other programs and the kernel | 1.09 | 1.11 / 1.28 / 1.43 | 0.44 | 0.50 | 1.34 | 0.82 | 0.72 |
| stolen by other machines | 0.26 | 0.14 / 0.72 / 1.78 | 1.78 | 1.67 | 0.27 | 1.15 | 1.07 |
| idle, waiting for the disk | 0.09 | 0.09 / 0.10 / 0.17 | 0.06 | 0.06 | 0.08 | 0.08 | 0.09 |
| idle, waiting for peers | 1.20 | 1.26 / 1.54 / 1.86 | 0.25 | 0.28 | 0.76 | 0.56 | 0.77 |
| the validator's threads that wait for a core | 2.44 | 2.05 / 3.84 / 7.37 | 6.55 | 7.37 | 3.67 | 4.75 | 3.84 |
| share of the time that the disk is busy | 0.23 | 0.22 / 0.31 / 0.41 | 0.41 | 0.38 | 0.26 | 0.33 | 0.34 |
| GB a second read and written | 0.51 | 0.51 / 0.52 / 0.53 | 0.39 | 0.51 | 0.51 | 0.51 | 0.50 |

A third killed:

| cores | mean | half / 90% / most | host 69 | host 83 | host 17 | host 74 | host 98 |
|---|--:|--:|--:|--:|--:|--:|--:|
| the validator, computing | 0.96 | 0.96 / 1.04 / 1.12 | 0.95 | 0.92 | 0.84 | 1.01 | 0.96 |
| the validator's links | 0.25 | 0.25 / 0.28 / 0.32 | 0.27 | 0.25 | 0.27 | 0.28 | 0.25 |
| the bank's client | 0.11 | 0.10 / 0.15 / 0.19 | 0.15 | 0.18 | 0.11 | 0.11 | 0.10 |
| other programs and the kernel | 0.97 | 1.01 / 1.12 / 1.32 | 0.36 | 0.62 | 0.47 | 0.77 | 0.67 |
| stolen by other machines | 0.37 | 0.21 / 0.96 / 1.90 | 1.90 | 1.48 | 1.72 | 1.10 | 1.08 |
| idle, waiting for the disk | 0.09 | 0.09 / 0.10 / 0.13 | 0.06 | 0.07 | 0.08 | 0.09 | 0.09 |
| idle, waiting for peers | 1.25 | 1.32 / 1.60 / 1.79 | 0.30 | 0.48 | 0.52 | 0.63 | 0.85 |
| the validator's threads that wait for a core | 2.46 | 2.18 / 3.93 / 6.70 | 6.70 | 5.05 | 4.75 | 4.46 | 3.29 |
| share of the time that the disk is busy | 0.23 | 0.22 / 0.33 / 0.43 | 0.43 | 0.36 | 0.37 | 0.37 | 0.34 |
| GB a second read and written | 0.51 | 0.51 / 0.52 / 0.53 | 0.47 | 0.48 | 0.49 | 0.50 | 0.51 |

So the median host computes for 28% of its time, sends for 34%, waits for the disk for 2%, loses 4% to other tenants, and waits for peers for 32%.

### Why the last were last

1. **They are slower machines.** In every phase the last are the hosts from which other tenants take 1.5 to 1.9 cores. They have no more work than the others, and their disks are busy under half of the time. With a third down, each of three quorums waits for the slowest survivor.
   That is 152 ms for the certificate, and 151 ms for the two votes.
2. **On such a host, votes wait in one line with everything else.** Its threads wait for a core five times as long as they run. Checking a proposal or votes takes 8 ms against 2.9, signing a vote 13 against 2.2, and syncing it 7 against 1.2. Chunks, cuts and the archive take 0.27 of its 1.22 cores.
3. **A member that falls behind pays twice, and so stays behind.** In the calm run host 83 still received every push, 75 MB a second. Its window had fallen under 0.3 MB, so it held the pushes back (D20), and checked 8 of 1,128 a second. It then fetched the same batches, at 30 to 119 MB a second, and stayed 5 s behind.
   Host 69 had lost as much CPU, and did the same for 13 s. Once out of that state it kept up with ease. If such a member becomes needed, everything stops: host 17 had fetched all by second 9, but its window stayed at 0.08 MB until second 13.
4. **The slowest member's wait slows everybody's ticks.** With a third down, blocks fell from 12.5 a second to between 4 and 11 (the pace of D2), while the median host had 1.3 idle cores. A certificate then waits 64 ms for its block, and not 21. The slowest 1% wait 573 ms for their seal. They come when host 69's executor lags by 250 to 500 ms.
5. **Those who return are worse than the dead.** They come back 20 s behind, and grant 0.03 MB. With three slow survivors, more than a third then grant little, and the quorum's grant fell from 3.3 to 0.2 MB while the median host had 1.5 idle cores.
6. **Withholders use up the spare cores.** Each honest host sent 27 MB a second of fetched batches and 26 of old history, and its idle cores fell from 1.2 to 0.5.

The machines mostly wait, and they wait for the tail. So the work is to change what a slow member does and what the others ask of it (3, 4, 5), and then to give it less to do (2).

## Trials on 31 hosts

The question: with a third killed and survivors that have lost half of their CPU or more, which of the changes that followed remove the stop, and what does each gain by itself? One machine has neither the tunnels nor the other tenants.

From here on, a *starved* survivor loses half of every core, other tenants included, to a real-time loop that runs 12 ms at a time. Unlike the lab's `slow-cpu`, that slows its tunnel and its client too, which leaves the validator about 0.9 cores.
These hosts had no AVX-512, and a calm validator took 2.1 cores. Ten were killed and three starved. Each row is one run of 30 or 60 s. Other tenants differ from run to run, so small differences mean nothing.

| build | the three lose | most stolen, cores | carried from second 11 | stall | accepted p99 |
|---|--:|--:|--:|--:|--:|
| b23c384e; the leader is among the dead | 50% | 1.1 | 135,000 | 2.1 s | 11.3 s |
| with one read of a new chunk | 50% | 0.5 | 149,000 | 2.0 s | 8.0 s |
| that, and freed memory kept for 10 s | 50% | 0.2 | 147,000 | 1.9 s | 8.0 s |
| that read, and chunks linked into the archive | 50% | 0.7 | 153,000 | 1.9 s | 7.2 s |
| the first draft of [a needed member](a-needed-member.md) | 50% | 1.9 | **119,000** | **3.7 s** | **16.9 s** |
| b23c384e | 65% | 1.0 | 103,000 | 5.5 s | 16.6 s |
| that draft, for 60 s | 65% | 1.4 | **84,000, falling to 30,000** | 1.0 s | 16.5 s |

A healthy host read 88 MB a second in place of 232. Keeping freed memory took the zeroing of pages from 3.3% to 0.25% of a starved host's samples. The draft removed the stop where a member's execution lagged, but lost more once that lag passed its bound.

## The second table: 3a8a3c9d

The question needs all 100, since a tick's fixed costs and the slowest of 67 hosts grow with the committee: do those changes together carry the load with a third down, away or withholding? And what do restarts and a change of keys cost?

We got two sets of 100 hosts, both slower than the first, so compare only within a set. By their instruction sets they are Zen 4, with IFMA, and Zen 3, without. The Zen 3 hosts ran a build just before 2fdbb195. During two of their runs, the hosts also unpacked a program of 100 MB.
5a038357 ran on the same hosts with the same seeds, right after the new build. Faults count from second 11, but waits from second 5. They are those of the acked transfers, and deadlines of 20 s cap them.

| Zen 4 | carried a second | p50 / p99 ms | five trips | times that limit | cores | 5a038357 |
|---|--:|--:|--:|--:|--:|---|
| calm | all | 695 / 1,070 | 434 / 518 | 1.6 / 2.1 | 1.46 | 748 / 1,761, on 1.59 cores |
| a third killed, and three survivors starved | **133,000** | 4,866 / 18,727 | 594 / 682 | **8 / 27** | 1.41 | 7,000 a second |
| 600,000 offered | 207,000 | 1,671 / 3,783 | 434 / 518 | **4 / 7** | 1.67 | |
| `--books 1`; seven clients did not start in time | all 139,000 | 928 / 1,631 | 434 / 518 | 2.1 / 3.1 | 1.67 | |

| Zen 3 | carried a second | p50 / p99 ms | cores | b23c384e | 5a038357 |
|---|--:|--:|--:|---|---|
| calm | all | 901 / 1,516 | 1.87 | | 123,000, at 2,490 / 10,035 |
| a third killed, and three survivors starved | **113,000** | 2,783 / 10,404 | 1.63 | 65,000 | 63,000 |
| the same, but they return after 15 s | **120,000** | 2,779 / 15,901 | | | |
| 450,000 offered | 157,000 | 1,639 / 3,779 | 1.80 | 159,000, at 2,128 / 4,788 | |

P1 to P7 held in each. In 5a038357's run with a third killed on Zen 4, other tenants took up to 2.6 cores from a survivor, against 1.5 in the new build's. So that pair flatters us. On Zen 3 it was the other way round: 0.9 against 1.7.
Refusals under overload took 0.4 s at the median. Their p99 was 1.0 s on Zen 3 (3.2 s with b23c384e), and **7.8 s** on Zen 4.

A longer run on Zen 4 had the two fixes of 086d6ee0, a third killed for 93 s, and no starvation of ours. Other tenants took over 1.5 cores from six survivors. It carried **102,000 a second,** between 85,000 and 117,000 in each ten seconds, at 4,118 / 17,607 ms, while the median host had 1.3 idle cores.
The last push came 609 ms late and the last sync 292 ms, and the slowest executor was 23 s behind. 99 hosts' checks found nothing, and one did not finish in 200 s, so these figures come from the sampled receipts. Time cut it short of five minutes, and not the disk, of which it took 6.5 GB.

With the same build, a third that returned after 15 s left 135,000 a second, at 2,951 / 9,388 ms. The first table's collapse is gone: the last ten seconds carried 162,000.

Calm, on Zen 4:

| mean ms | in all | to the seal | to the proposal | to the commit | to the results | to the receipt |
|---|--:|--:|--:|--:|--:|--:|
| typical | 695 | 67 | 288 | 320 | 11 | 9 |
| slowest 1% | 1219 | 186 | 432 | 445 | 125 | 32 |

| ms since the seal | half / 90% / last | the limit | its own delay: half / 90% / last | that last, at p99 | most often that last |
|---|--:|--:|--:|--:|--:|
| push arrived | 100 / 160 / 823 | 60 / 118 / 142 | 22 / 52 / 723 | 7276 | 29 (73%), 39 (13%), 27 (6%) |
| checked | 104 / 164 / 825 | 60 / 118 / 142 | 2 / 9 / 34 | 177 | 27 (11%), 29 (9%), 53 (5%) |
| synced | 113 / 178 / 1036 | 60 / 118 / 142 | 6 / 19 / 180 | 777 | 29 (52%), 27 (13%), 39 (7%) |
| sent the statement | 149 / 214 / 392 | 60 / 118 / 142 | 35 / 72 / 82 | 113 | 96 (5%), 38 (3%), 45 (2%) |
| the leader had it | 221 / 295 / 509 | 124 / 194 / 232 | 6 / 19 / 80 | 1209 | 29 (43%), 27 (10%), 30 (7%) |
| certificate | 239 / 239 / 239 | 150 / 150 / 150 |  |  |  |
| proposed | 274 / 274 / 274 | 150 / 150 / 150 | 34 / 34 / 34 | 140 | 34 (89%), 35 (11%) |
| proposal arrived | 354 / 378 / 2328 | 210 / 234 / 241 | 14 / 26 / 1978 | 5878 | 29 (98%), 96 (1%), 43 (1%) |
| voted | 370 / 398 / 592 | 210 / 234 / 241 | 14 / 32 / 98 | 716 | 53 (18%), 27 (14%), 39 (8%) |
| executed | 390 / 448 / 10548 | 210 / 234 / 241 | 16 / 51 / 1883 | 10831 | 29 (37%), 39 (27%), 27 (25%) |
| sent the commit vote | 479 / 528 / 771 | 300 / 344 / 374 | 15 / 37 / 247 | 925 | 29 (48%), 27 (26%), 53 (9%) |
| committed | 593 / 618 / 917 | 414 / 441 / 446 | 9 / 23 / 293 | 1672 | 29 (80%), 27 (10%), 59 (5%) |
| had the results' signatures | 604 / 649 / 10569 | 414 / 441 / 446 | 7 / 41 / 9592 | 10919 | 29 |

| cores | mean | half / 90% / most | host 29 | host 27 | host 39 | host 53 | host 59 |
|---|--:|--:|--:|--:|--:|--:|--:|
| the validator, computing | 1.12 | 1.12 / 1.31 / 1.40 | 0.86 | 0.94 | 1.08 | 0.99 | 1.00 |
| the validator's links | 0.34 | 0.34 / 0.41 / 0.49 | 0.44 | 0.30 | 0.36 | 0.28 | 0.35 |
| the bank's client | 0.10 | 0.09 / 0.14 / 0.22 | 0.14 | 0.16 | 0.22 | 0.13 | 0.14 |
| other programs and the kernel | 1.11 | 1.14 / 1.30 / 1.39 | 0.28 | 0.38 | 1.26 | 0.54 | 0.83 |
| stolen by other machines | 0.31 | 0.17 / 0.81 / 2.04 | 2.04 | 1.89 | 0.28 | 1.52 | 0.96 |
| idle, waiting for the disk | 0.08 | 0.08 / 0.10 / 0.22 | 0.03 | 0.04 | 0.07 | 0.06 | 0.08 |
| idle, waiting for peers | 0.93 | 0.93 / 1.41 / 1.89 | 0.19 | 0.27 | 0.69 | 0.45 | 0.63 |
| the validator's threads that wait for a core | 3.15 | 3.10 / 4.85 / 7.27 | 6.95 | 7.27 | 4.53 | 5.64 | 4.06 |
| share of the time that the disk is busy | 0.23 | 0.23 / 0.31 / 0.39 | 0.35 | 0.32 | 0.23 | 0.36 | 0.31 |
| GB a second read and written | 0.32 | 0.34 / 0.35 / 0.37 | 0.12 | 0.16 | 0.37 | 0.25 | 0.26 |

A third killed and hosts 16, 38 and 73 starved, on Zen 4:

| mean ms | in all | to the seal | to the proposal | to the commit | to the results | to the receipt |
|---|--:|--:|--:|--:|--:|--:|
| typical | 5136 | 2444 | 1662 | 820 | 124 | 87 |
| slowest 1% | 20098 | 15135 | 1763 | 2977 | 115 | 108 |

| ms since the seal | half / 90% / last | the limit | its own delay: half / 90% / last | that last, at p99 | most often that last |
|---|--:|--:|--:|--:|--:|
| push arrived | 136 / 246 / 1103 | 64 / 118 / 142 | 54 / 156 / 1033 | 3144 | 16 (68%), 73 (10%), 29 (6%) |
| checked | 149 / 273 / 1122 | 64 / 118 / 142 | 3 / 23 / 86 | 755 | 29 (6%), 16 (5%), 26 (5%) |
| synced | 156 / 303 / 1235 | 64 / 118 / 142 | 7 / 29 / 141 | 442 | 16 (29%), 73 (26%), 30 (8%) |
| sent the statement | 204 / 352 / 1283 | 64 / 118 / 142 | 41 / 80 / 107 | 1409 | 35 (9%), 37 (6%), 96 (5%) |
| the leader had it | 285 / 449 / 1373 | 100 / 196 / 232 | 7 / 26 / 123 | 2011 | 78 (8%), 96 (7%), 30 (6%) |
| certificate | 1258 / 1258 / 1258 | 232 / 232 / 232 |  |  |  |
| proposed | 1471 / 1471 / 1471 | 232 / 232 / 232 | 89 / 89 / 89 | 1625 | 41 (62%), 37 (20%), 35 (18%) |
| proposal arrived | 1544 / 1572 / 1662 | 296 / 317 / 324 | 9 / 24 / 101 | 945 | 29 (11%), 96 (6%), 51 (6%) |
| voted | 1557 / 1588 / 1701 | 296 / 317 / 324 | 13 / 37 / 83 | 200 | 16 (26%), 73 (23%), 51 (14%) |
| executed | 1628 / 1795 / 14073 | 296 / 317 / 324 | 48 / 198 / 12293 | 16356 | 16 |
| sent the commit vote | 1886 / 1955 / 2038 | 444 / 492 / 492 | 52 / 110 / 223 | 771 | 16 (12%), 73 (10%), 51 (7%) |
| committed | 2213 / 2259 / 2332 | 615 / 655 / 662 | 43 / 97 / 174 | 720 | 16 (9%), 26 (8%), 31 (8%) |
| had the results' signatures | 2320 / 2422 / 14093 | 615 / 655 / 662 | 123 / 204 / 11833 | 15873 | 16 |

| cores | mean | half / 90% / most | host 16 | host 73 | host 29 | host 51 | host 30 |
|---|--:|--:|--:|--:|--:|--:|--:|
| the validator, computing | 1.08 | 1.10 / 1.17 / 1.20 | 0.59 | 0.67 | 1.01 | 0.97 | 1.09 |
| the validator's links | 0.33 | 0.32 / 0.38 / 0.40 | 0.28 | 0.27 | 0.29 | 0.29 | 0.40 |
| the bank's client | 0.14 | 0.13 / 0.17 / 0.33 | 0.13 | 0.17 | 0.33 | 0.18 | 0.15 |
| other programs and the kernel | 1.09 | 1.04 / 1.20 / 2.50 | 2.49 | 2.50 | 1.00 | 0.47 | 0.93 |
| stolen by other machines | 0.33 | 0.26 / 0.70 / 1.56 | 0.16 | 0.20 | 0.21 | 1.56 | 0.74 |
| idle, waiting for the disk | 0.06 | 0.06 / 0.07 / 0.13 | 0.03 | 0.02 | 0.05 | 0.06 | 0.06 |
| idle, waiting for peers | 0.97 | 1.03 / 1.26 / 1.65 | 0.32 | 0.21 | 1.10 | 0.46 | 0.63 |
| the validator's threads that wait for a core | 3.58 | 3.27 / 5.09 / 9.66 | 9.66 | 8.91 | 3.23 | 5.52 | 5.09 |
| share of the time that the disk is busy | 0.18 | 0.18 / 0.23 / 0.31 | 0.10 | 0.12 | 0.16 | 0.31 | 0.23 |
| GB a second read and written | 0.26 | 0.27 / 0.29 / 0.29 | 0.13 | 0.14 | 0.26 | 0.20 | 0.19 |

### What stood in the way then

1. **A starved survivor cannot take in the bytes in time.** Its push comes 1,033 ms late, where the median host's comes 54 ms late, and the certificate waits for it. Host 16 had 4 to 57 MB received and not yet dealt with, and stopped reading authors' lanes in most seconds.
   The wait that it measured was mostly under 0.4 s, so its window did not shrink. Every validator must receive, hash and sync all 75 MB a second. On that host the lanes and the log take 0.29 cores, and the tunnel 0.66 of the 1.95 that are left.
   It also spends 0.15 on execution, chunks and cuts, and still answers clients and signs 23 bundles a second. Its threads wait for a core eleven times as long as they run. A machine without a tunnel would have a third more for the validator.
2. **Without IFMA, 150,000 a second is nearly all that 4 shared vCPUs carry.** Their ceiling was 157,000, with 0.35 cores idle. With a third down, the window then lasts for just one trip of 1.8 s, while 0.7 cores are idle.
3. **CPU fell by 8%, and not by 35%:** 1.46 cores against 1.59, in one run each. Signatures and pairings take 2.9 µs a transfer, the batch lanes 1.6, execution 1.0, the core and the log 0.8 each, and the control lanes 0.7.
4. **Those who return had not caught up when the runs ended.** On Zen 3 they fetched 17 MB a second. On both kinds, the lag of the two that we looked at grew from 19 to about 31 s. We took that for never, [which was wrong](relaying-a-backlog.md).

Our wrong guess: we expected the first table's latch to be the whole trouble. With it gone, the stop at the crash is 2 to 3 s in place of 5 to 7, and the next limit is the slow host's intake.
Time ran out before restarts in waves, a change of keys, withholders, and packets of 1,500 bytes with loss.

## The third table: the release

The question: with the code that we release, do 100 hosts carry the full load for five minutes with a third down and three survivors at half of their CPU, and at what p99? What do they do in the other cases of our targets, and against 5a038357? One machine carries a tenth of that load.
A second set of hosts then answers what packets of 1,500 bytes and their loss cost, which the relays of one machine cannot show.

We got two sets of 100 hosts, and **the set seems to matter more than any change that we made.** The release, 2ddc45d4, ran only on the worse one.

| | build | a calm validator | hosts that lose over 1.5 cores, in a few seconds | disks |
|---|---|--:|--:|---|
| Zen 5 | 57083689, and trials on it | 1.1 to 1.2 cores | 2 to 4 of 67 | no such stop |
| Zen 4 | 2ddc45d4 | 1.5 cores | 5 to 17 of 67 | single ones stall for 6 to 32 s |

*Slowed* means the lab's `slow-cpu` at 50% on three survivors. 5a038357's lab lacks that fault, so a script sent the same signals. *Starved* is the real-time loop, as above.
What was carried counts from second 11, and the waits of the acked from second 5. Deadlines of 20 s cap them. The runs with tables of phases ran the node inside the lab's program, and so did all on Zen 5 but the calm one.

| Zen 4, 2ddc45d4 | lasted, s | carried a second | p50 / p99 ms | five trips | times that limit | longest gap, s | 5a038357, same seed |
|---|--:|--:|--:|--:|--:|--:|---|
| calm | 30 | all, on 1.54 cores | 755 / 1,580 | 434 / 518 | 1.7 / 3.1 | 0.6 | 736 / 1,614, on 1.55 |
| a third killed, three slowed | 307 | **69,000** | 5,251 / 20,644 | 628 / 682 | **8 / 30** | **13.1: breaks P6** | |
| the same again | 60 | **93,000** | 7,270 / 19,382 | 628 / 682 | **12 / 28** | 8.1 | 75,000 |
| a third killed, three starved | 32 | **111,000** | 4,190 / 14,819 | | | 1.7 | |
| a third killed, and nothing else of ours | 32 | **70,000** | 7,930 / 20,775 | 594 / 682 | **13 / 30** | 6.0 | |
| a third back after 15 s, three slowed | 50 | **139,000** | 2,564 / 13,304 | | | 2.4 | |
| a third killed, three slowed, 75,000 offered | 50 | all | 1,315 / 4,129 | | | 2.7 | |
| the same with 40,000 | 45 | all | 1,031 / 2,546 | | | 1.4 | |
| 450,000 offered, with deadlines of 10 s | 15 | 215,000 from second 5 | 1,464 / 3,287 | 434 / 518 | 3.4 / 6 | 0.6 | |
| `--books 1` | 18 | **137,000,** on 1.61 cores | 1,313 / 3,676 | 434 / 518 | 3.0 / 7 | 0.5 | |

5a038357's run with a third killed lasted 40 s. Over the same seconds, our two runs carried 147,000 and 100,000, and lost more to other tenants than it did. [Maintenance and withholders](maintenance-on-hosts.md) have an entry of their own.
At 75,000 and 40,000, the median second had a p99 of 1.7 and 1.3 s, and no disk stalled. Refusals under overload took 431 / 2,073 ms.
In these runs every host's check finished, and none found a wrong answer.

| Zen 5 | build | lasted, s | carried a second | p50 / p99 ms | longest gap, s | a second's p99 at the end |
|---|---|--:|--:|--:|--:|--:|
| calm | with [the new intake](a-starved-members-intake.md) and "bunches" | 20 | all, on 1.20 cores | 615 / 893 | 0.4 | 0.9 s |
| a third killed, three slowed | 57083689 | 35 | all | 2,253 / 5,329 | 2.1 | 2.3 to 3.5 s |
| a third killed, three starved by 60% | 57083689 | 35 | all | 4,923 / 10,879 | 4.1 | 1.6 s, falling |
| a third killed, three starved by 65% | with the new intake | 28 | all | 1,336 / 3,824 | 0.5 | 1.3 to 1.7 s |
| a third back after 15 s | 57083689 | 100 | all | 753 / 2,253 | 1.6 | 0.9 s |

That entry has the other trials on Zen 5, one of which carried only 125,000.

### Packets of 1,500 bytes

31 hosts like the Zen 4 ones ran 2ddc45d4 without faults, with an even load of 20,000 a second for 20 s. We chose that rate from an earlier visit, and did not look for their ceiling. All was carried, and every check finished and found nothing.

| packets lost, each way | p50 / p99 ms | cores |
|---|--:|--:|
| none | 565 / 861 | 1.17 |
| 0.1% | 566 / 948 | 1.16 |
| 1% | 775 / 1,226 | 0.86 |

### The run that broke P6

From second 100 to 132, host 99's disk was busy all the time, but wrote only 1 to 22 MB a second. Its syncs took 4 to 7 s. With 33 dead it was needed, so no receipt came for 13.1 s, and next to none for 38 s.
So a 34th validator had in effect failed. The lab knows only of the faults that it causes, and reports P6 as broken. We leave that verdict as it is. The shorter stops, around seconds 88, 180 to 208 and 292, each match such a stall on host 77, 41, 70 or 19.

We may have made this worse. Five minutes of archive did not fit on the root volume, so a script copied its oldest 5 GB to a second volume on the same disk, until about second 250.
But the two short runs without that copying had such a stall too, of 6 and 8 s. We do not know whether our own 0.3 to 0.4 GB a second provokes them. 5a038357 had none in its 40 s. Before the first stall, seconds 11 to 85 carried 120,000.

### Calm, on Zen 4

| mean ms | in all | to the seal | to the proposal | to the commit | to the results | to the receipt |
|---|--:|--:|--:|--:|--:|--:|
| typical | 755 | 82 | 287 | 343 | 29 | 14 |
| slowest 1% | 1907 | 671 | 312 | 569 | 310 | 44 |

| ms since the seal | half / 90% / last | the limit | its own delay: half / 90% / last | that last, at p99 | most often that last |
|---|--:|--:|--:|--:|--:|
| push arrived | 98 / 168 / 5663 | 60 / 118 / 142 | 18 / 56 / 5567 | 18706 | 22 (71%), 4 (21%), 10 (6%) |
| checked | 102 / 176 / 7977 | 60 / 118 / 142 | 2 / 13 / 183 | 20045 | 2 (22%), 10 (15%), 22 (14%) |
| synced | 111 / 205 / 8025 | 60 / 118 / 142 | 7 / 34 / 682 | 6099 | 2 (29%), 10 (21%), 4 (14%) |
| sent the statement | 145 / 216 / 433 | 60 / 118 / 142 | 34 / 71 / 83 | 2554 | 22 (5%), 71 (4%), 64 (3%) |
| the leader had it | 216 / 297 / 543 | 124 / 194 / 232 | 5 / 22 / 95 | 4323 | 22 (18%), 4 (8%), 78 (7%) |
| certificate | 239 / 239 / 239 | 150 / 150 / 150 |  |  |  |
| proposed | 271 / 271 / 271 | 150 / 150 / 150 | 28 / 28 / 28 | 129 | 36 (100%) |
| proposal arrived | 349 / 379 / 6127 | 210 / 234 / 241 | 12 / 42 / 5804 | 8590 | 22 (77%), 4 (10%), 78 (6%) |
| voted | 370 / 424 / 831 | 210 / 234 / 241 | 18 / 56 / 271 | 2665 | 10 (24%), 4 (18%), 2 (17%) |
| executed | 394 / 1895 / 26350 | 210 / 234 / 241 | 23 / 732 / 22720 | 25371 | 10 (86%), 4 (9%), 22 (4%) |
| sent the commit vote | 488 / 562 / 1006 | 300 / 344 / 374 | 22 / 80 / 519 | 4416 | 4 (27%), 10 (18%), 2 (18%) |
| committed | 613 / 660 / 6599 | 414 / 441 / 446 | 14 / 56 / 6019 | 10350 | 22 (98%), 10 (1%), 4 (1%) |
| had the results' signatures | 637 / 1906 / 26468 | 414 / 441 / 446 | 19 / 1237 / 22928 | 25920 | 10 (74%), 22 (26%) |

| cores | mean | half / 90% / most | host 22 | host 10 | host 4 | host 2 | host 78 |
|---|--:|--:|--:|--:|--:|--:|--:|
| the validator, computing | 1.16 | 1.20 / 1.34 / 1.37 | 0.53 | 0.68 | 0.76 | 0.99 | 0.89 |
| the validator's links | 0.38 | 0.36 / 0.45 / 0.62 | 0.62 | 0.51 | 0.45 | 0.42 | 0.39 |
| the bank's client | 0.10 | 0.09 / 0.14 / 0.22 | 0.12 | 0.13 | 0.20 | 0.18 | 0.14 |
| other programs and the kernel | 0.99 | 1.11 / 1.25 / 1.35 | 0.16 | -0.04 | -0.06 | 1.15 | 0.16 |
| stolen by other machines | 0.58 | 0.39 / 1.64 / 2.52 | 2.21 | 2.52 | 2.44 | 0.52 | 2.14 |
| idle, waiting for the disk | 0.08 | 0.07 / 0.09 / 0.28 | 0.03 | 0.03 | 0.02 | 0.28 | 0.04 |
| idle, waiting for peers | 0.71 | 0.70 / 1.09 / 1.38 | 0.29 | 0.15 | 0.15 | 0.45 | 0.23 |
| the validator's threads that wait for a core | 5.48 | 5.53 / 8.02 / 10.29 | 5.50 | 8.89 | 9.18 | 6.16 | 9.33 |
| share of the time that the disk is busy | 0.28 | 0.28 / 0.36 / 0.45 | 0.28 | 0.35 | 0.37 | 0.44 | 0.38 |
| GB a second read and written | 0.36 | 0.40 / 0.42 / 0.43 | 0.08 | 0.10 | 0.11 | 0.23 | 0.16 |

The rest of the network does not wait for hosts 4, 10 and 22, which lose over half of their CPU and fall up to 26 s behind. "Other programs" is a difference of counters, and is not exact on such hosts.

### A third killed and hosts 61, 92 and 99 slowed, on Zen 4

This is the run of 60 s.

| mean ms | in all | to the seal | to the proposal | to the commit | to the results | to the receipt |
|---|--:|--:|--:|--:|--:|--:|
| typical | 8663 | 6349 | 973 | 1112 | 131 | 97 |
| slowest 1% | 20407 | 16820 | 1114 | 2266 | 86 | 121 |

| ms since the seal | half / 90% / last | the limit | its own delay: half / 90% / last | that last, at p99 | most often that last |
|---|--:|--:|--:|--:|--:|
| push arrived | 107 / 165 / 357 | 60 / 118 / 142 | 25 / 68 / 296 | 1357 | 8 (33%), 38 (8%), 9 (8%) |
| checked | 114 / 185 / 457 | 60 / 118 / 142 | 3 / 25 / 140 | 1230 | 8 (20%), 93 (5%), 37 (5%) |
| synced | 124 / 207 / 703 | 60 / 118 / 142 | 7 / 27 / 183 | 7758 | 8 (23%), 94 (12%), 90 (12%) |
| sent the statement | 165 / 264 / 750 | 60 / 118 / 142 | 41 / 82 / 114 | 8013 | 46 (6%), 85 (6%), 53 (5%) |
| the leader had it | 257 / 373 / 861 | 124 / 200 / 230 | 8 / 23 / 80 | 3299 | 8 (17%), 37 (9%), 66 (6%) |
| certificate | 833 / 833 / 833 | 230 / 230 / 230 |  |  |  |
| proposed | 920 / 920 / 920 | 230 / 230 / 230 | 82 / 82 / 82 | 704 | 1 (63%), 57 (13%), 46 (7%) |
| proposal arrived | 1006 / 1050 / 1209 | 290 / 338 / 344 | 9 / 22 / 124 | 788 | 8 (27%), 94 (14%), 37 (10%) |
| voted | 1019 / 1082 / 1377 | 290 / 338 / 344 | 14 / 45 / 166 | 7778 | 8 (20%), 90 (15%), 41 (11%) |
| executed | 1140 / 1446 / 8658 | 290 / 338 / 344 | 76 / 324 / 7326 | 12722 | 8 (55%), 41 (34%), 94 (11%) |
| sent the commit vote | 1475 / 1535 / 1688 | 452 / 472 / 514 | 39 / 85 / 212 | 7866 | 8 (22%), 66 (11%), 37 (11%) |
| committed | 1887 / 1952 / 2124 | 628 / 675 / 682 | 31 / 61 / 150 | 620 | 8 (31%), 41 (11%), 10 (10%) |
| had the results' signatures | 2006 / 2239 / 8661 | 628 / 675 / 682 | 130 / 216 / 6307 | 12206 | 8 (55%), 41 (29%), 94 (15%) |

| cores | mean | half / 90% / most | host 8 | host 41 | host 94 | host 37 | host 10 |
|---|--:|--:|--:|--:|--:|--:|--:|
| the validator, computing | 0.80 | 0.80 / 0.86 / 0.93 | 0.78 | 0.78 | 0.84 | 0.81 | 0.77 |
| the validator's links | 0.24 | 0.24 / 0.28 / 0.31 | 0.28 | 0.24 | 0.22 | 0.23 | 0.25 |
| the bank's client | 0.14 | 0.13 / 0.18 / 0.28 | 0.16 | 0.15 | 0.28 | 0.14 | 0.16 |
| other programs and the kernel | 0.73 | 0.77 / 0.88 / 0.99 | 0.39 | 0.29 | 0.50 | 0.15 | 0.31 |
| stolen by other machines | 0.57 | 0.37 / 1.41 / 2.15 | 1.53 | 1.96 | 1.29 | 2.15 | 1.96 |
| idle, waiting for the disk | 0.08 | 0.07 / 0.08 / 0.72 | 0.04 | 0.05 | 0.08 | 0.06 | 0.05 |
| idle, waiting for peers | 1.46 | 1.54 / 1.94 / 2.12 | 0.80 | 0.53 | 0.78 | 0.45 | 0.50 |
| the validator's threads that wait for a core | 3.17 | 2.90 / 5.05 / 6.98 | 6.98 | 5.28 | 5.00 | 6.28 | 6.10 |
| share of the time that the disk is busy | 0.19 | 0.17 / 0.29 / 0.42 | 0.22 | 0.30 | 0.28 | 0.33 | 0.30 |
| GB a second read and written | 0.26 | 0.26 / 0.28 / 0.30 | 0.20 | 0.26 | 0.26 | 0.23 | 0.24 |

So the median survivor computes for 23% of its time, sends for 25%, loses 9% to other tenants, waits for the disk for 2%, and waits for peers for 39%. None of the five that were most often last is one that we slowed.

## What stands in the way

1. **With a bare quorum, every step waits for whichever host is worst just then.** The median host has synced a batch 124 ms after its seal, and the last after 703 ms. The certificate takes 833 ms, where the wire needs 230. From the proposal to the commit takes 967 ms, against 398.
   The last are hosts that lose 1.3 to 2.2 cores, and they change every few seconds. A trip of 2 s is too long for the windows, so a queue forms before the seal (6.3 s), while the median host has 1.5 idle cores. No work can be moved off such a host, since its signature is needed for every byte.
2. **One survivor's disk stops everybody.** It must sync each batch and each vote. The log shares that disk with chunks, cuts and the archive, so 75 MB a second of transfers become 400 MB of reads and writes. We have not tried a disk of its own for the log.
3. **The crash itself costs 1 to 8 s.** In the worst case on Zen 5, one host was 4 s behind before it became needed, and two rounds failed. Even where the p99 settles near 1.5 s, the first seconds have 4 to 7 s.
4. **CPU has not fallen:** 1.54 cores against 1.55, where the last visit had 1.46 against 1.59, and the roofline is 0.4. Other tenants took more in our run, which costs CPU too. Signatures and pairings take 2.9 µs a transfer (3.1 before), the batch lanes 2.0 (1.6), chunks, cuts and the archive 1.2 (1.2), execution 1.0, and the core and the log 0.8 each.
5. **Those who return catch up only on spare cores.** On Zen 5 the median one took 59 s after an absence of 15 s, and clients had 1.0 to 1.9 s meanwhile. Its peers' budget for serving is the limit there, and [relaying](relaying-a-backlog.md) did not reliably help. On Zen 4 none had caught up after 28 s.

Our wrong guess: after the second table we expected [the slow host's intake](a-starved-members-intake.md) to be the last trouble. It was real, and the last push is now 296 ms late in place of 1,033, on other hosts.
But 57083689 did not run on the worse set, so we cannot say whether that change helps or hurts there.
We also took three hosts at half of their CPU for the hard case. On Zen 4 the run with no slowing of ours was among the worst.
