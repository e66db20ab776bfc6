# One signature a tick: statements, and a leader that owes one bundle

## The problem

Every batch cost every validator a BLS signature and two thirds of a check: 0.42 of the 0.70 cores that 100 validators needed before the first transfer.
So batches were sealed only every 160 ms. And a leader owed a set of dated certificates that might not fit a block, so L4 had eleven triggers and six exceptions.

## What we built

A validator signs one Ed25519 statement a tick, for all the batches that it holds. A block carries a quorum's statements, and they are the certificate (L10, V4).
Late batches go in a bundle, with a BLS certificate as before. The leader owes only each author's newest bundle (L4).

### How a statement names its batches

Liars can give each signer other batches. A statement that simply listed hashes would then make a block of 700 kB.

| option | a block among 100 | under attack | what it needs |
|---|--:|--:|---|
| blocks first *list* headers, and a statement is bits over what is listed (the plan) | 20 to 28 kB, computed | 50 kB | rules for what is open; 24 ancestors to verify a block; a second, "early" statement to win back the round trip, which liars can spoil |
| a flat list of hashes, and the leader tells signers whom to leave out | 34 kB, computed | one round trip lost for each liar, for each leader | a rule for blame |
| **a row for each author, which a block may fold to its hash** | about 54 kB | up to 215 kB | nothing else |

We built only the last. A block proves its batches alone, so audits, catch-up and elections need no new rule. A statement holds on any branch, so nothing is reset at an election.
Every statement is an early one, and liars cannot take that away. The price is the leader's uplink: 66 MB/s in place of 12, and up to 270 MB/s while 33 liars scatter batches and sign junk. Stored blocks grow as much, which is 3% of the transfers at 50,000 a second.
If that price hurts, signers could leave out an author whose batches stay unordered. We did not try it, since it must not fire in the backlog after an outage.

### Which key

The link key. It is Ed25519, it is in the configuration, so auditors can verify it, and its thief already counts among the f. A statement binds its signer to nothing that it must remember,
so the signer process would add a round trip and no safety. ZIP-215 gives a signature one verdict alone and in a group, so leader and voters agree.

### What went

Dealing, pace, a full block's credit, announcements, the rule against decoys, the leader's own sums, and V4's excusing a third of the voters. A decoy now gains nothing, because a bundle's time runs on when its block leaves the branch.
L4 went from 977 words to under 300, and `ordering` from 68 tuning numbers to 45 and from a circle of fifteen files to none. Eight of the 23 were not deleted, but follow from another number now.

## What each change gains

The simulator with hosts of 4 cores, 150,000 transfers a second and the reference network; one run each, so differences under 20 ms at p99 are noise. Real hosts have not run it.

| p50 / p99, ms | 100 validators | 31 validators, with the same tick |
|---|--:|--:|
| before | 659 / 817 | |
| statements, timed with an eighth of a tick to spare | 613 / 754 | 610 / 742 |
| the same, with a fifth to a quarter | | 578 / 731; 566 / 713 |
| sealing on the beat, with a quarter of a tick to spare | 636 / 806 | 605 / 763 |
| with about two thirds, and checkers from the quickest quorum | 589 / 746 | 545 / 667; 541 / 651 |
| and the beat taken from the block's date, not its arrival | 593 / 736 | |

The target of 550 / 680 is met among 31 and **missed among 100**. There a batch takes 315 ms from its sealing to the proposal, against 280. Those hosts are over half busy, and a link's thread waits as long as it runs.
Another 25 ms to spare made it 334 ms, so misses are not most of it. The simulator's prices were not fitted again after transfers became cheaper.
Each validator made 41 BLS signatures a second in place of 628, and checked 50 claims in place of 451. That is 1.13 cores in place of 1.30, although there are twice as many pushes.

**Wrong guesses.**

- *Statements alone would be much faster.* They save the half tick that batches wait less, and nothing more: shares had gone straight to the leader too.
- *An eighth of a tick is enough to spare.* Sealing on the beat then made it **slower**, since a batch that just misses its block waits a whole tick. Pushing 6 MB takes up to 30 ms, which pings do not show.
  Being early costs 1 ms for each; being late costs 80. We also name checkers only from the quorum that the beat was set for, or one miss would bring far checkers and more misses. We did not measure that apart.
- We thought of a feedback loop that moves the beat later until a batch misses. It must miss about one batch in sixteen, so it cannot help p99.

## What the tests found

- A leader remembered 48 headers of each author, and dropped new ones while the old were on its branch but not final. A long backlog then stood still.
- Rows of 16 cleared an outage's backlog too slowly, and a hundred full rows would have fitted no block. Rows now hold 32, and a block orders what fits.
- A follower hashed every forged bundle that it was sent, at every step. It now leaves them alone until it leads.
- A block that was already on its way counted as the answer to a later statement, and one pause of the process stretched the timeout to 2 s. Together they broke a limit of 1.9 s after a freeze.
- The model check now has L9. It showed at once that a validator whose disk and mark are both rolled back can vote twice by it, below its fence. That certifies nothing new. With its mark, the signer refuses.

## What it costs against liars

A leader owes nothing until a batch is bundled, which takes three trips, and certified, which takes two more. So the **first** lying leader lasts up to 1.1 s longer. We took 0.4 s back: a closing block now restarts a bundle's time only if the bundle could not have been in it.
Elections cost what they did, so by the arithmetic of [the odds](../docs/spec/ordering.md#how-long-a-recovery-takes) liars still need five or six wins. A leader that orders only bundles keeps the lead.

The longest gap between receipts in a run, in seconds, with 16 validators and 60 seeds from 7,000,000, before that change to closing. No run passed 10 s. The networks have other ids, and so other lots, and 60 seeds say little of the tail.

| `leaders-` | median, before | now | longest, before | now |
|---|--:|--:|--:|--:|
| `stall` | 1.1 | 1.7 | 3.4 | 3.6 |
| `stall-closely` | 1.4 | 2.0 | 4.4 | 4.5 |
| `mislead-one` | 2.0 | 1.5 | 5.1 | 2.5 |
| `spoil-elections` | 1.5 | 2.1 | 2.0 | 3.0 |
| `strand-one` | 0.8 | 1.6 | 1.6 | 5.4 |
| `decoy` | 0.6 | 1.6 | 1.2 | 2.0 |
| `hurry-one` | 2.4 | 1.7 | 5.0 | 4.0 |
| `post-date` | 1.4 | 1.4 | 2.3 | 2.3 |
| `crash` | 1.6 | 1.6 | 3.1 | 2.8 |
| `censor` | 2.2 | 2.1 | 4.8 | 5.6 |
| `stretch-patience` | 0.8 | 1.4 | 1.8 | 2.9 |

With every message taking 173 ms, and after that change, the longest gaps of 60 seeds went from 4.0 to 4.1 s for `censor`, 2.3 to 2.9 for `stall-closely`, and 1.6 to 3.7 for `strand-one`.
The full `--odds` campaign has not been run again.

**ordering-12 got worse:** 11 of those 60 seeds miss its p99 of 3 s, where 3 did. The attackers' times to hold a certificate are still those that suited the old rules.
