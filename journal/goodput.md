# Goodput under overload

## The problem

[Credit](credit.md) refused the excess openly, but carried too little. Starved simulated hosts carried under half of what 0ee91255 did, a burst of nine times cut goodput to a third,
and on real hosts 5% of all bytes were fetched although every push arrived.

## What we kept

Figures are from the simulator, one for each seed. *Burst* is the test of batches-4. *Starved* is ten validators on a third of a core, offered 4,000 a second.

**The SDK caused a storm of refusals.** Beyond a busy validator's window it guessed with an equal share of all that it had open, which in an overload is the whole backlog. Refusing that took the cores.
After 2 s of overload it now guesses two more windows at most. After 5 s a refusal no longer counts towards hedging, which had sent 60,000 copies in one real run.

| the guess is capped | burst, acked a second | the dispatcher's tests |
|---|--:|---|
| never, as before | 6,700; 8,000 | hold |
| always, at one window, with no other change | 17,600; 16,600 | a large bank is slow to return after an outage |
| unless that validator has refused all that it had | 17,100; 11,400 | a censor's clients miss their limit |
| after 2 s, at one window | holds its test | a dead validator's clients miss their limit |
| after 5 s, at one window | fails its test | hold |
| **after 2 s, at two windows** | 24,500; 25,000; 24,600 | hold |

From the third row on, the other changes are in too. Alone they give 9,500. The simulator overstates this gain, since the SDK's budget counts simulated transfers, and one stands for 256.

**Blocks took a starved host's whole core.** Smaller windows cannot cure that. A leader whose commits are late now waits as long as they are late (L2).

| starved, acked a second | seed 0 | 1 | 2 |
|---|--:|--:|--:|
| 0ee91255, with a median of 5 s and many changes of leader | 3,708 | 3,443 | 4,019 |
| 48063309 | 1,685 | 1,638 | 1,353 |
| this rule alone, up to 187 ms | 3,669 | 2,180 | 2,846 |
| the same, up to 300 ms | 3,413 | 2,266 | 2,475 |
| the SDK's cap alone | 1,856 | 1,540 | 1,182 |
| **all that we kept** | 2,837 | 2,351 | 2,650 |

So these hosts still carry 30% less than they once did. With blocks every 120 ms in genesis, in place of 48, even 48063309 carries everything at a median of 0.75 s.
In one seed of 16 overloaded hosts of four cores, the rule **lowered** goodput from 211,000 to 180,000, with three changes of leader. We did not try other seeds. 100 real hosts carried 198,000 with it, among other changes, against 188,000.

**A slow host stopped reading honest authors** (D20), because it judged them by its own small window. It then fetched what it had not read. It now judges by the largest window that f+1 grant.
We found this by reading, and only a script shows it.

**Very large banks** authored 2.2 times the mean, on machines that their clients already filled. Now they author about 1.3 times (D16).
With 300,000 a second, 80% of it at four of 100 simulated hosts of eight cores:

| a large bank authors | p50 / p99 ms | refusals for 3 million |
|---|--:|--:|
| its share | 990 / 3,335 | 1,240,000 |
| **1.3 times the mean,** with the other changes | 919 / 2,122 | 1,058,000 |
| almost nothing, on a later build (the two commits before this entry's) | 1,129 / 3,560 | 1,041,000 |

**That is still a storm.** The large banks' hosts lag and say "behind", which ejects them. In the last row helpers also declined, probably because they give only two thirds of their caps.
A burst of 2.5 times on 150,000 a second, on four cores, drew 3,500 refusals, and its worst second had a p99 of 1.5 s.

**Capacity is averaged** over an overload's last periods, since execution comes in waves. By itself that gave 213,000 against 211,000, which is nothing. An author also keeps a step's queue before it hands off, since over 90% of parcels were declined in an even overload. We did not measure that alone.

Two findings of [the review](review-of-flow-control.md) are mended: late pushes count only from half of the authors, and a wiped author's new batches wait for at most a horizon and a period.

## What lost

On 16 simulated hosts that carried 211,000 a second of 330,000:

- **Pacing** an author whose window is half full (9f64f54a) carried 205,000 at a gain of 1.5, and 181,000 at 1.25. On real processes it carried 11,500 against 13,600. We had guessed that waves left the cores idle.
- **A horizon** of 1.4 times carried 214,000, and one of 0.7 times 189,000, both with pacing.

Holding flooders back even while no work queues gave limits-18 a p99 of 4.2, 3.5 and 3.0 s, against 3.4, 3.3 and 4.5. What we kept gives 2.4 to 3.7 s in eight seeds. The test's own seed now holds, so it runs six.

Counting the rate cap's debt against the room gave limits-17 0.87 to 0.94, against 0.87 to 0.90. But a light client was then refused behind a greedy one's batch.

## On real processes

Four validators shared one vCPU of a very busy machine, on the reference network, with deadlines of 8 s. One client had about 2% of the load. Each row is one run of 16 s, so a tenth is noise.

| offered a second | acked | of the first row | mean wait in a validator, s | the light client's p99, s |
|--:|--:|--:|--:|--:|
| 20,000 | 19,245 | | 0.8 | 2.1 |
| 40,000 | 16,680 | **87%** | 1.4 | **5.4** |
| 100,000 | 19,992 | 104% | 1.3 | **3.6** |
| 200,000 | 17,438 | 91% | 1.2 | **over 1% got no receipt** |

The light client's limit is 2.5 s. We have no p99 of what was accepted. One pair of runs at 80,000 gave 16,800 without our first changes and 13,600 with them, but the executor's cost rose as much, so that may be the host.

`scripts/campaigns/overload` **missed its goodput** on that network, with 75%, and held all else. The core was full throughout, and carried 13,000 a second while the offer lasted and 24,000 just after. We did not find out why.
It held on 48063309 without the network's delays. We did not run either build the other way.

## Memory

4,096 MiB is still out of reach, and we did not weaken the bound. The default caps allow 640,000 transfers a second. Their ids and claims are 1.8 GB as bare fingerprints and 4.8 GB with their indexes, and the rooms for accounts add 1.4 GB.
A limit that only grants enforce is no true bound: a quorum of larger machines can order more, and a small one must execute it. So ids and claims would have to move to the disk.
We only made [guests cheaper](bugs/limits-51-liars-take-the-guests-places.md), which saves 290 MiB.

## What is not doubled

`gathering` saves wake-ups, which the scheduler does not. Of the peers' two read budgets, C4 bounds the uplink and C8 the time of the disk and the cores. Both stay.
