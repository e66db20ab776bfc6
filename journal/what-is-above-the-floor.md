# What is above the floor

## The problem

[A hundred hosts](ceiling-on-hosts.md) gave a p50 / p99 of 587 / 770 ms at 150,000 a second. The target is 550 / 680.

## The floor

A batch must reach the leader by way of a quorum. Then come the block and two rounds of votes. With the reference round trips, no work and no timer, and a leader in the UK:

| author in | us | mx | br | uk | ae | in | sg | za |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| order: floor, ms | 212 | 258 | 314 | 141 | 192 | 212 | 243 | 232 |
| on hosts | 277 | 314 | 374 | 219 | 254 | 273 | 304 | 304 |
| commit: floor | 205 | 204 | 205 | 230 | 205 | 205 | 206 | 201 |
| on hosts | 222 | 218 | 215 | 247 | 213 | 213 | 214 | 209 |

The mean floor is 421 ms, and the next best place for the leader gives 440. Brazil's is 520, and no leader makes it less than 518.
Admission, execution and the signing of results add 4 to 7 ms together. So the leader's place and the receipt's path have nothing to give.
Above the floor are **80 ms in the queue, and up to 160,** about 65 in ordering, and 13 in the commit.

## The options

From the simulator, with `--hosts --cores 8` and a block every 80 ms. Its first row is within 20 ms of the real hosts. One seed each.

| | p50 / p99, ms | cores |
|---|--:|--:|
| 100 hosts, a batch every 160 ms | 600 / 752 | 1.04 |
| **every 80 ms** | 551 / 685 | 1.14 |
| 31 hosts, every 160 ms | 586 / 725 | 0.88 |
| every 80 ms | 532 / 659 | 0.94 |
| that, and one batch in 33 misses its block, not one in 13 | 531 / 657 | 0.94 |
| that interval, and statements 8 ms before a block, not 16 | 532 / 657 | 0.94 |
| 100 hosts of 4 cores at 300,000 a second, `--slower 0.6 --crowded 10`: 160 ms | 653 / 947 | 1.03 |
| 80 ms | 581 / 880 | 1.07 |

So committees of 50 or more now seal a batch for every block, if their machines have four cores. **It costs a tenth of a core.**
[An earlier trial](slow-signers.md) lost by that on hosts that were short of CPU, and such hosts still would. Smaller committees would gain under 20 ms for the same cost.
Under leaders that drag, eight of nine seeds among 31 were no worse. In the other, liars won three elections, and the p99 was 5.2 s. A bundle now covers only 0.64 s of batches, which may add to that.
What is left in ordering is work: to push, check, sync and state a batch, and to sign and send the block. Aiming closer only makes more batches miss.

A longer tenure would hide the change of leader, which lifts one second in 30 to a p99 of about 850 ms. We kept 30 s, since only that spreads [the leader's traffic](bugs/ordering-25-the-leaders-uplink.md).

## When all keys change

An epoch's first election waited out its window, although no candidate can beat the incumbent's. It now ends when that one has come.
Among 31 simulated hosts the worst second's p99 fell from 1.86 to 1.61 s. A lying incumbent could split that vote before, and gains nothing more.
The new timing exposed an old race. An incumbent that entered the epoch first got too few pongs, woke a round late, and lost the lead. After a handover, a validator in its handshake now pings back.
Real hosts had 3.1 s. They must also open every connection and its congestion window anew, so they will probably still **miss the target of 2 s.**

The 13 s at a p99 of 0.95 s were not the validators'. Brazil's stages added up to under 700 ms, and its clients' median was 743, so they were sending elsewhere.
A validator that seems to have lost transfers is ejected for 8 s, and its window then needs about 5 s to grow back. That fits, but the simulator does not reproduce it.
Such a client now [goes to the nearer half](the-first-seconds-of-a-fault.md).

Do not time this among 100 with a high `--weight`. Authors there paused for seconds before the handover, probably because a governance entry does not shrink with the rate cap.

## Lost packets

The simulator loses whole frames, so 1% adds only 35 ms to the p99. For a trial we let it lose packets of 1,400 bytes:

| p50 / p99, ms | no loss | 1% |
|---|--:|--:|
| 31 hosts, with batches as large as among 100 | 525 / 660 | 662 / 910 |
| 16 hosts at 150,000 a second | 489 / 594 | 766 / 1,047 |

**The target of 150 ms more is missed.** Nearly all of the rise is before the block. A third of the pushes lose a packet, and hold up the pushes behind them for a round trip.
Only forward error correction, which TCP lacks, or [repair from a near peer](stalled-links.md) can end that. We built neither.
