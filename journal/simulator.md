# A simulator that can fail

## The problem

The promises had to be tried on 100,000 seeds, and on 100 validators, in the production code. A
hundred validators exchange about a million messages in a simulated second. The first worry was
speed, and it was the wrong one.

## What was chosen

- **Events and not tasks.** The validator is a state machine and the replica is synchronous, so
  there is no runtime to make deterministic. The agenda is a ring of queues, 100 µs apart.
- **Values and not bytes** on the links, and signatures that are a multiplication.
- **The real store on a disk in memory**, since torn writes are where restarts go wrong. The price
  is that every simulated disk holds every transfer. 59,000 transfers at 100 validators took 11 GB.
- **Checks from the inside, beside the checker.** Seven planted bugs are found by them in the first
  ten seeds, because a vote that leaves before its sync is wrong whether or not a crash follows.

None of the alternatives was built. The first version ran a seed of 4 validators in 67 ms and one
of 100 in 2.6 s, ten times better than the budget, so nothing was tuned.

## The first 12,000 seeds found nothing but the simulator's own mistakes

A log that was read from a paused validator ended in the middle of a block, and looked like a fork.
The quota check did not know that a lagging validator widens its windows. A simulated client went
back to the same liar three times, and its wait looked like a stall.

A clean run said little, so the scenarios were made worse: partitions that deliver old frames late,
storms of short accidents, one set of disks wiped after another. Seed 41 with 7 validators then
panicked in ordering. Running 103,000 seeds found two more bugs, in 7 and in 2 of them. All three
are in [bugs.md](bugs/register.md). The one that broke P6 needed f validators down and one more just
back from a full disk, which no hand-written test had tried.

## Planted bugs showed what the liars never did

Three of eighteen survived 1,500 seeds at first.

| bug | why it survived | what changed |
|---|---|---|
| the lock is ignored | a fork needs a liar to win the lottery just after a commit that few have seen | the vote itself is now the violation |
| one checker too few | the forger did not pick its checkers, and is ignored after its first try | it now excuses whom it likes |
| catch-up believes a peer | 2 seeds in 100 had a liar that swaps blocks, and in neither did anyone catch up | such a lie now comes with a validator that has been down. That caught it once and then missed it in 2,000 seeds, so the validator now stays down longer and forgers tell the same lie |

## Shrinking has to shrink everything

Limits in bytes are divided so that a light load presses on them. The budget for serving fetches
was divided and its least charge of 4 KB was not, which held every server to 32 batches a second.
Wiped validators never caught up, and an overload run showed a goodput of 34%. Both looked like
bugs in fetching. Dividing by 1,024 also makes one transfer 300 ms of an author's rate, so latency
is measured at 128.

## Sixty validators cannot miss a certified batch

The requirement was a heal after which 60 honest validators lack the same 2,000 batches. A batch
is certified by 67, so a cut leaves at most 33 without it. A cut of 60 from 40 certifies nothing,
and the authors stopped after 628 batches. The `heal` situation cuts 33 off and wipes 27 more as
the cut ends: 2,756 batches were missing, the busiest server sent 2.1 times the mean, and 1.002
times the missing bytes were fetched.

## Making the campaign cheaper

We hoped for twice the speed, and got far less. In a small run a third of the time went on searching index runs,
whose pages were read and decoded anew for every step. A run now remembers the top of its search (8f7776d), which
also saves a real validator reads. With 7 validators, 100 seeds took 26 s of CPU instead of 34, and in a second
comparison, with more liars drawn, 40 seeds took 10.4 s instead of 11.9. The machine was busy both times.

With 100 validators the profile is flat, at about a microsecond an event. Whole-program optimisation took 15 minutes
of CPU to build and gained nothing that we could tell from noise, and neither did keeping freed memory.

Each part also used to wait for its slowest seed, and the longest came last. The script now deals out pieces of
half a minute, with the long ones first.
