# limits-17: a transfer that is repeated early is carried several times

**This is open.** We built the fix below (3186fee3), and [undid it](#why-we-undid-it). D22 is a rule of that commit.

**How it showed.** In a glut, clients that repeat a transfer at another validator after 1.5 s had it sealed by both. Only 85% of the caps went to distinct transfers, where 90% must.
`glut` had passed only because its clients had been changed to wait 10 s.

**Cause.** An author never looks at what other authors carry.

**The attempt.** D22. A busy author drops from its queue what the executor has just logged. After a repeat it also lists its peers' batches, and sets a transfer that it finds there aside for 2 s.
Only the log makes it drop a transfer. So a liar can delay one by 2 s at each validator that is busy, but cannot keep it out, and changes no answer. `glut` has its impatient clients again.

| `glut` with the caps of a hundred, 60 s, seed 0: distinct transfers over the caps | 7 validators | 31 |
|---|--:|--:|
| before | 0.86 | 0.85 |
| drop what is in the log | 0.86 | |
| and set aside what is in a peer's batch | 0.89 | |
| and room for one more transfer in the queue | 0.94 | 0.96 |

Eight seeds of seven validators gave 0.91 to 0.96, and 100 validators gave 0.96. We did not repeat the whole ten minutes. Patient clients get 1.02.

**What we guessed wrong.** The log alone comes too late: the two copies are sealed within one commit of each other.
With the second row, under 2% of what was sealed was a repeat. The rest of the loss is caps that go unused. We think that this is because these clients shun a slow validator for 5 s.
A shorter queue did not help. A queue that was longer by a whole usual queue did, but cost `overload` 4% of its goodput, so the room is one transfer.

**Its cost.** The executor passes each block's ids to the core, 32 bytes for each transfer. An author that has refused a client in the last 10 s looks each of them up.
After a repeat it also hashes every transfer in its peers' batches, and keeps up to 10 MB of ids, which the memory plan does not count. A liar can bring that about by copying its batches.
The simulator charges no CPU for any of this, and we did not measure it on real processes. Parcels are not sifted, because their senders wait to see them in the helper's batch.

## Why we undid it

**It helped only where the simulator is coarsest.** `glut` is shrunk by 1,024, so a queue holds one or two transfers. The 512 bytes of room were not shrunk, and stood for half a megabyte.
A review ran the same real load less shrunk, with 7 validators and the same seeds on both sides:

| distinct transfers over the caps: mean, and worst seed | seeds | without D22 | with it |
|---|--:|--:|--:|
| shrunk by 1,024, as in the test | 3 | 0.86, 0.85 | 0.93, 0.92 |
| the same, without the room | 3 | | 0.91, 0.90 |
| by 512 | 2 | 0.84, 0.83 | 0.89, 0.89 |
| by 256 | 10 | 0.93, 0.87 | 0.87, 0.85 |
| by 128 | 6 | 0.99, 0.97 | 0.95, 0.89 |
| by 64, for 30 s | 8 | 0.99, 0.94 | 0.98, 0.92 |

So from 256 down the rule lowers the figure, and from 128 down every seed meets the limit of 0.9 without it. At 256 it was no better when nothing was set aside. We did not find out why.

**Liars could use it to shut out a validator's clients.** What is set aside has left the queue, so its client gets more in, and all of it comes back 2 s later.
Four liars among 13 named one greedy client's transfers in their batches, within their caps. The queue grew to 9 s of the cap, where it had reached under 2 s, and another client was refused from then until the run ended 5 s later.
That can be mended: leave what has come back out of the length at which others are refused, and give it half of the queue at most. The table has that mend. Without it, the ten seeds at 256 gave the same figures.

**It raised the memory bound** by 49 to 110 MiB, once the ids on their way to the core were counted too.

We found no way to make it lose a transfer or give a wrong answer: only a committed block made it drop one.

**What stays.** `glut` keeps its impatient clients, and so misses its limit. `p5_clients_that_repeat_themselves_early…` is expected to fail again. The next attempt should be judged at several scales.

`glut-100` in the simulator's campaign is marked as expected to fail too. At c98d9fb we ran only 60 s of its ten minutes, and 0.83 of the caps went to distinct transfers.
A review found that this mark hides nothing: the figure is the last to be judged, and under 0.8 it is not excused.

## Shorter waits at the rate cap

We hoped that the small batches of [known-32](known-32-light-clients-in-a-crowd.md) would bring most receipts within the clients' 1.5 s. The test's eight seeds give 0.84 to 0.89 with them.
With large batches and a reserve of two steps they gave 0.86 to 0.90. So that is no fix.
