# A slow member steps back

## The problem

With a third down, every quorum needs the slowest survivor ([the baseline](starved-hosts.md)). A simulated host with half of its CPU has two cores left. Storing, voting and executing took 1.5 of them.
Checks of signatures and its own batches took the rest, and more.

Two rules were meant to relieve it. Both applied only if the quorum looked bare, so liars that answer pings switched them off. One excused a fixed number of the slowest, which was 2 among 31. The other handed transfers to peers, who declined them once their windows were full.

## What we built

Each member tells its own measured delay (L11). It is slow while its average is over twice the median, plus 20 ms (L12), and is then spared checks, clients and parcels (D21). Nobody asks whether the quorum is bare.

| other ways to say who is slow | why not |
|---|---|
| its own wait, against a fixed limit | Liars cannot move that. But in an overload every member would step back. |
| among the slowest six, in three of five pings | Liars take those places with false delays, and ten slow members do not fit. We did not build it. |
| its highest recent delay, which decays | It worked with a slow decay. With a fast one, a wave raised the median, and the slow members got their work back just when they were needed. |
| a median that leaves the slow out | With a third slow, the mean p99 of five seeds was 2.0 s against 2.1. That is noise. |

## What each part gains

All figures are simulated, for 31 validators at 150,000 a second. The p99 is of all that was sent from second 11 on, in seconds.

    tidewater-lab sim --validators 31 --seeds 101 --weight 128 --situation starved-third-down --seconds 20

**By itself,** with the old flow control, in seed 101. The earlier runs lasted 25 s and their waits were still growing, so they look a little worse than they would in 20.

| a third | before | after | share carried, before and after |
|---|--:|--:|--:|
| down | 13.3 | 1.7 | 0.67; all |
| slow | 21.5 | 9.1 | 0.50; 0.63 |
| flaps | 7.5 | 3.3 | 0.73; 0.98 |
| vouches for nothing, and feigns no delay | 14.3 | 1.6 | 0.68; all |
| the same, and feigns a long delay | 15.4 | 1.0 | 0.61; all |

With all up and three hosts starved, a draft of the rule took the p99 from 1.40 to 0.73. We did not compare calm runs without starved hosts.

**With one part left out,** beside drafts of the new controller and SDK. db4298e5 has the switches, on later code.

| a third down; seeds 103 and 104 | p99 |
|---|--:|
| all parts | 1.63; 1.71 |
| slow members check like the others | 5.5; 6.6 |
| they keep their clients | 1.9; 5.6 |
| they get parcels | 1.63; 1.59 |

So checks matter most. Parcels are rare under an even load, and we did not measure them under an uneven one.

**Tried and not kept:**

| seeds 103, 104 and 108 to 112 | mean p99 | range |
|---|--:|--:|
| what we kept | 1.56 | 1.46 to 1.71 |
| chunks at niceness 10 | 1.66 | 1.48 to 1.96 |
| that, and slow members execute at niceness 10 and grant from the commit | 1.52 | 1.42 to 1.71 |
| slow members refuse every call | 1.48 | 1.32 to 1.63 |

Lagging execution gains nothing that we can tell from noise. Nor can chunks wait for long: execution stops once they are a cut behind (E13), which is 3.3 s at this rate. Letting them wait for minutes would need the uncut blocks on the disk.
Refusing every call may be a little quicker, but would shut out a bank that can reach only its own validator.

## Where it stands

These runs had drafts of the other two changes, and were not repeated on the final code.

| a third | p99 | note |
|---|--:|---|
| down, for 73 s | 1.70; 1.62 | all carried, and no growing queue. The median second has 1.4 |
| down, among 100 | 1.50 | one seed, for 15 s |
| flaps | 1.8; 1.8 | |
| slow | 3.4; 1.6; 2.0; 1.9; 1.7 | these runs took slow members' shares of the window away twice, by mistake |
| withholds | 5.1 | 3.8 without parcels for members that seem to catch up, and 3.4 without any parcels |

**So 1.5 s is missed narrowly, and a slow or withholding third is still worse than a dead one.** With a third down, ordering takes 545 ms and the commit 430, against 325 and 237 with all up.

- A slow third at first kept its shares of the window, so the others had a third less credit than if it had died. Giving those away took two seeds from 6.4 and 4.2 s to 1.8 and 2.1. The seed that stays high loses its leader too.
- Withholders ask for old batches, so they pass for members that catch up (D16). Parcels that they get come back as repeats, 3.5% of all that was ordered. Removing that rule is the next thing to try.

A first run on 31 real hosts had a p99 of 3.7 s, and 5a038357 had 3.4 there. **Real hosts have not confirmed any gain.**

## What we got wrong

- A cautious author excuses only f (D8). We first gave those places to the last batch's signers. Flapping members took them, and the starved hosts checked everything.
  We then chose by the quorum that we expected. Liars that had just stopped signing kept the starved hosts out of it for 4 s, and the p99 was 8.3 s. Excusing all slow members first is simpler than either.
- A member that no quorum needs has its batches committed before it stores them. It then measured no delay at all, and passed for quick.
- With nobody slow, the change by itself lowered the share of distinct transfers in the glut of [limits-17](../KNOWN-ISSUES.md), from 0.875 to 0.861 over 24 seeds. We did not find out why. Its test failed until the new controller was added.
