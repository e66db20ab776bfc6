# Signers say how slow they are

## The problem

[On 100 hosts](version-3-on-hosts.md), offered 300,000 transfers a second, a validator signed 2,219 bundles in a run, against 7 at 150,000. Its jobs for ordering took 15.7 s against 4.0.
A batch was late after a fixed time, so BLS signatures came back just when the hosts were full. They cannot help then, since a bundle needs the same slow quorum.

At 150,000 a second, the eight worst banks all sat at slow hosts, whose execution lagged by 15 to 78 ms. Yet those hosts checked as much as any.
An author named its checkers among those who had vouched for its last batch, and a slow host vouches in good time for a batch that it is excused from.

## Who can tell a slow quorum from a lying leader?

| source | verdict |
|---|---|
| the statements in the leader's blocks | They have no date, so a leader can show old ones |
| the author's own queues | A quick author among slow signers sees nothing |
| an unsigned "I have it" before the shares | One more round trip under a lying leader, where P6 has none to spare |
| a longer round trip to the leader in each pong | It needs no new message, but a leader could stretch it by answering pings late |
| **each signer tells its delay, and f+1 are believed (L11)** | Built. It leaves with the ping |

## What each change gains

All figures are from the simulator: `sim --hosts --weight 96 --warm-up 4`, seed 0, one run each. A p99 rests on about 80 simulated transfers, so **differences of 50 ms in it mean little.**
`--crowded 10` is new, and gives about the waits of the real hosts.

| 100 hosts, 10 crowded, 9 s | p50 / p99, ms | worst client's p99 |
|---|--:|--:|
| no delays told | 647 / 1,198 | 2,276 |
| delays, and a leader whose beat does not drift | 652 / 944 | 1,349 |
| also a learned lead, and pushes in order of urgency | 644 / 854 | 1,046 |
| the same, refusing clients when 100 ms behind, not 200 (C5) | the very same run | |
| the same, batches every 80 ms | 638 / 1,112 | 1,910 |
| the second row, batches and blocks every 100 ms | 652 / 1,186 | 1,749 |

| 31 hosts, offered 150,000 a second, 12 s | bundles a second | BLS claims checked | carried | p50 / p99, ms |
|---|--:|--:|--:|--:|
| work takes 1.7 times as long: before | 7 | 56 | all | 773 / 1,288 |
| now | under 1 | 50 | all | 783 / 1,308 |
| twice as long: before | 36 | 69 | 120,000 | 3,058 / 5,264 |
| now | 3 | 51 | 135,000 | 2,404 / 4,321 |

A calm network checks 49 claims a second.

## The sealing beat

A batch takes 303 ms from sealing to its block, and the wire needs about 205. We guessed that the fixed margin of two thirds of a tick was most of the rest. **It was not.**

| 31 calm hosts, both intervals 80 ms | sealing to block, ms | p50 / p99 |
|---|--:|--:|
| the fixed margin | 284 | 550 / 669 |
| measured delays in its place | 298 | 558 / 717 |
| those, and pushes in order of urgency | 294 | 557 / 702 |
| **those, and a lead that is learned from misses** | 284 | 544 / 689 |
| all three | 285 | 544 / 670 |
| all three, and statements that arrive 8 ms early, not 16 | 287 | 555 / 705 |

The margin had been fitted to this simulator, and learning only finds it again. We keep learning because it needs no fitting to other machines.
We dropped the order of pushes, since the links already sort them. What remains is work: to push, check, sync and state, and to verify, sign and send the block.

Shorter batch intervals take 40 ms off the queue. Among 100 crowded hosts they give it all back in CPU, so the defaults stay.

## The leader that was deposed

The report of that run shows one round of complaints and one election. In the two seconds before it the median wait rose to 1.7 s, while the mean host had 1.2 cores idle.
So we think that the leader alone was slow, that every author then bundled, and that the leader could not verify the bundles within the timeout. We did not reproduce it.
It would have passed the lead on, but its claim is the least of a whole ping interval, so it trails by up to 2 s. Its delay now counts too, and that is as of the last batches.

## Checks for each block

A slow validator checked every block's commit certificate, although the highest proves them all. It now runs six such checks at most, and then takes the highest.

We did not drop the check of the proposer's signature, which is one of four for each block. The link does show who sent the block. But a leader could then split the vote with two falsely signed blocks, and nobody could prove it (L7).

## Under faults

31 simulated hosts at 150,000 a second, with the intervals of 100, one run each and no run of older code: with a third down, p50 / p99 is 911 / 1,254 ms.
The worst second's p99 is 2.1 s when a fifth lose power and return, and 1.9 s when all keys change.

A slice of the campaign held: 240 drawn, wide and handover seeds, 16 situations among 100, and 30 seeds each of eight attacks on elections among 31. That is far too few to test the odds of P6.
On a busy network a lying leader can gain up to 1.5 s more, since batches are then late only after 2 s. None of those runs was busy.
