# Wide seeds: the simulator was narrower than the fault model

**The problem.** 126,540 drawn seeds found almost none of the bugs that an outside review then did. The review listed 25 ways in which the seeds were narrower than the promises.

**What we chose.** A second family of seeds, in which each [widening](../lab/simulator/README.md#wide-seeds) has its own stream of randomness. To widen the drawn seeds themselves would have changed every
seed that a test or the register names. 300 drawn seeds and 34 situations had the same fingerprints before and after. The later fixes below change the product, and so some of them.

**Of the 25,** 17 are lifted. Five are lifted in part: damage (a folder without its identity is emptied), clocks (no quorum is less than a day ahead), the validators that P6 counts (loss and slow syncs still excuse),
liars (no raw bytes or retired keys) and hosts (no limit on the receiver). Three are not: the node's own threads and links, the wait of a single transfer, and changes that are given up.
The simulator's page gives the reason for each excuse.

**What about 13,000 wide seeds found.** They ran on 11 builds, as the fixes came in. Nearly all had four validators, and 1,600 were of `amnesia` with handovers and cuts. None forked the log, gave a wrong answer or lost a transfer within the promises.

| seeds | cause | now |
|---|---|---|
| 440 | [limits-34](bugs/limits-34-author-waited-for-false-dates.md) | mended |
| 696, 30386 | [limits-35](bugs/limits-35-guest-waited-for-a-lost-answer.md) | mended |
| 20330, 20773 | [limits-36](bugs/limits-36-stuck-behind-a-passed-handover.md) | mended |
| 40434 | [limits-37](bugs/limits-37-lost-handover-cost-the-votes.md) | mended |
| 3415, 4367, 20036, 20078 | With a batch interval of 2 s, restarts cost two elections, and 10.4 to 11.4 s. That is epochs-12, without a liar's win. | They hold since small committees take turns, but any such change gives a seed another course. |
| 1486 | Full disks, a restart, and archives that were out of reach. It looks like outages-2. | It takes another course. |
| 60177 | After an outage, 100 transfers a second met syncs of 100 ms and a window of 8 batches. Validators said "busy" 2,200 times, but not of one transfer that waited 28 s. That is [batches-4](bugs/batches-4-slow-checkers.md). | It failed at 9a68ad6, and the bug is open. |
| 564 | A newcomer was not ready after 40 s. | Not traced. It takes another course. |

**What was the harness's own fault.**

- The operators did not wait as G14 says, and did not replace an archive that was lost. Until they do, a validator can call itself whole and still answer "behind" to a look-up (seeds 3025 and 3245 of that build). That was a bug of the product: [limits-38](bugs/limits-38-whole-with-a-gap-in-the-index.md).
- Damage at every validator destroyed all three copies of one batch (2142). The promises count those validators among the f, so damage now leaves one honest copy.
- Damaged validators could not start while their archives were down (3212, 4118, 4701, 4818). They count among the f until they have rejoined, so P6 now excuses exactly that.
- A host with cores dropped the keeper's count of blocks to refill at a handover, which the node does not (71096, with seven validators).
- A turn's 90 s began at the start of the load. A client's deadline left no room for a skew of 5 s. The liar with tiny batches panicked at a batch interval of 1 ms.

## A second campaign, with fresh seeds

Each cell gives the seeds that ran, and in brackets those that failed. Wide seeds began at 200000, 210000 and 220000, and drawn ones at 2000000, 2010000 and 2020000.

| commit | wide, 4 | wide, 7 | wide, 10 | drawn, 4 | drawn, 7 |
|---|--:|--:|--:|--:|--:|
| 9a68ad6 | 1,010 (2) | 280 | 93 | 390 | 140 |
| a32f49e, with the first fix of limits-38, which was dropped | 890 | 205 | 102 | 360 | 100 |
| a048d67 | 1,620 (3) | 435 | 186 | 600 | 300 |

None forked the log, lost data or gave a wrong answer. All five failures broke P6, and are open:

| seeds | cause |
|---|---|
| 200341, 200407, 220167 | One transfer waited 25, 38 and 52 s in a backlog, with windows of 8 or 16 batches. Receipts went on. That looks like [batches-4](bugs/batches-4-slow-checkers.md). |
| 220689, 221147 | [limits-40](bugs/limits-40-skew-uses-up-the-deadline.md) |

On the second build, 400 more seeds were aimed at limits-34 to limits-37, with jumps of clocks, small hosts, mixed files and amnesia. None failed.

**Review of the changes to the harness.**

| change | verdict |
|---|---|
| Damage leaves one honest copy. | Right. It still strikes twice as many as the promises allow. |
| P6 excuses a damaged validator that waits for its archive. | Right for P6, but it hid [limits-39](bugs/limits-39-older-snapshot-needs-an-archive.md). Without it, 3 of 150 aimed seeds failed at 9a68ad6. |
| Operators replace lost archives. | It hid limits-38. Without it, 4 of 150 aimed seeds failed at 9a68ad6, and none at a048d67. |
| Operators wait as G14 says. | Right. The wait is a documented rule. |
| Clients leave room for the skew. | Right: the SDKs leave more. At the extremes no room is left, which is limits-40. |
| A host keeps the keeper's count across a handover. | Right. The node hands it to its core whatever the epoch. |

Two seeds with four validators failed the check that each member serves its own clients, at 22bebae and 74a6555. Both have taken another course since. We first blamed the clocks, which was wrong.

| seed | cause | verdict |
|---|---|---|
| 827 of `--wide` | The member gave receipts within about a second. But transfers with very short deadlines expired there, so its clients shunned it and tried the liar first. The check counted those tries against their home. | The check was wrong. It now counts a try against the validator that got it. A validator that refuses is not shunned, so it is judged as before. At 74a6555 the same run then passes, and the next still fails. |
| 84 of `--wide odd-limits,clock-offsets,tail` | A lying leader showed that member no proposals, so it was behind and said so. | The check is right: [ordering-22](bugs/ordering-22-a-leader-keeps-members-behind.md). |

An independent review checked the change for seed 827, and found it too loose. A member that stays silent is shunned for 5 s at a time, so it could get fewer than the 8 transfers that the check asks for, and was then not judged.
Now it is judged if it got 8, or if its own clients sent 8 anywhere. Only transfers that it got count against it, which is right.
The test is `a_member_that_is_shunned_for_its_silence_is_useless_unless_it_serves_what_it_gets`. Seed 827 was not run again at 74a6555.
