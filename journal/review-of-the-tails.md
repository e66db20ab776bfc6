# A review of the shorter tails, and a third that returns again

The subject was [the first seconds of a fault](the-first-seconds-of-a-fault.md), [what is above the floor](what-is-above-the-floor.md), and the rule that keeps a backlog out of the windows (D4).
We found no fork, loss or wrong answer. All figures are from the simulator.

## A backlog took the brake off for good

From the commit of an old block, committed batches counted as executed until execution had caught up. Any stall of 3 s makes such a block on every validator, and so can a lying leader.
An overloaded executor then never catches up, because the open windows let in more than it can do.

That state now also ends when the backlog itself is executed and the lag has grown by a horizon over its least. The lag may grow before that, since a backlog is fetched more slowly than the log grows.

## A third that returns

`third-returns` among 31 asks for a p99 of 2 s, and that all catch up within 30 s. It gave up to 12 s and 38 s.
The redesign of flow control had deleted [both halves of D21](a-third-returns.md). A returner refuses clients, so its uplink is the only idle one. But its window waited for its own execution, so it soon declined every parcel.
That is why handing off more had made things worse.

| worst p99, s / caught up after, s | seed 20,000,000 | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|--:|
| a returner's parcels leave its window at the commit | 1.72 / 28 | 1.78 / 26 | 1.64 / 26 | **3.72 / 33** | |
| and an author whose batch was late hands off to returners for 0.2 s | | 1.60 / 20 | | | |
| the same for as long as it yields (D14) | | 1.58 / 19 | | 1.65 / 19 | |
| **and one loss ends that** | 1.64 / 19 | 1.60 / 19 | 1.64 / 18 | 1.54 / 19 | 1.69 / 18 |

The old rule went by the first share, which only our own uplink could delay. Statements give an author no such sign, so a lying leader can now set the rule off.
Liars that feign a backlog and pass a trial can then hold an author's parcels for 1.2 to 4 s. So one such loss ends the rule for eight minutes.
`feign-backlog` among 16 has a p99 of 0.65 s with the rule and without. We did not run it among 100, nor on real hosts.

## Leaders that stretch the patience

We suspected signers' delays (L11), wrongly. In seed 20,000,001 no liar wins, and the waits before and after L11 are nearly the same. There are two causes.

- **The attack became stronger with bundles.** At 0ee91255 its liars still sent their own certificates to the leader. Now they hold them back, so a liar's clients get nothing while any liar leads, and they fail over to neighbours that lie too.
- **All seeds share their lots,** which follow from genesis and the keys, and nearly all their liars. So each change of genesis deals anew how many seeds a liar wins.
  Of the twelve from 20,000,000, seven missed the limit with one build, and two at 31a68e90, with 3.5 and 4.4 s.

We tried to bundle at once whenever the last block took no statements. Among 16, the misses fell from 13 to 10 of 60, and among 100 the same two remained. One token statement would defeat it, so we did not keep it.
[ordering-12](bugs/ordering-12-stretched-patience.md) stays open. The commit "Close the windows on an executor that falls further behind after a backlog, …" has the switches for all these trials.

## What held

| attack | result |
|---|---|
| Liars chatter, so that honest peers seem silent | By reading: without votes, up to a third of the honest do. A quorum is always left, so windows widen by half at most, as when liars play dead. A certificate needs f+1 checkers anyway. |
| An incumbent ends the window with a forged candidate, or shows it to some | It spoils one election, as it could before. This is now a test. |
| Liars are the SDK's nearest validators | The longest wait in 400 plots is 8.5 s, against 8.3. This is now a test. |
| Leaders drag, with 16 busy authors and 8 seeds | The p99 is 1.8 s with a batch every 80 ms, and 2.2 s with one every 160. The interval is in genesis, so it changes the lots too. That may explain the one seed with 5.2 s. |
| Three times what links of 200 Mbit/s carry, from idle, among 16 | The longest pause is 4.3 s with the first capacity of four cores, and 4.4 s with that of two. One seed each. |

## Tests that others changed

- ordering-24's test is as strict, and also checks the limit itself. It no longer covers versions 3 and 4, which keep the bug.
- ordering-25's test excused any figure, and gives 8.2, where the README said "over three". It now has a cap.
- By reading, the simulator's checker is as strict as before. A receipt's epoch must still follow from handovers that honest validators executed. A wrong clock is excused only where no quorum admits its validator.
