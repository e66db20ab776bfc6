# Where the time goes

## The question

With 100 validators on 100 hosts at 150,000 transfers a second, which phase holds a receipt up, calm and with a third down? How far is that from what the round trips allow, and which hosts are last, and why?
One machine cannot say: its 32 cores carry a tenth of that load with 100 validators, and they share one disk.

## Method

100 hosts of 4 vCPUs (AMD EPYC, with IFMA), shared with other tenants, over the reference round trips, with packets of up to 60,000 bytes. Each runs a validator, its archive on the same disk, its bank's client, and a tunnel that adds the delays.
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

The next question needs all 100, since a tick's fixed costs and the slowest of 67 hosts grow with the committee: do those changes together carry the load with a third down, away or withholding, and what is left to mend?

The last questions: what does the finished code do at full size, in turn with 5a038357, also through restarts and a change of keys? And what do ordinary packets and their loss cost, which relays on one machine cannot show?
