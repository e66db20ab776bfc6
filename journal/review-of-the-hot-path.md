# A review of statements, bundles and the leader's duty

We read every new line of ordering, dissemination's certifying, the formats of blocks, the audit's checks and the hints of `ed25519`.
We found no way to execute a forgery, or to lose an ordered batch. We found six ways for liars to cost time. Each has a test that failed before its fix.

## Findings

| what liars could do | why | now |
|---|---|---|
| **Depose any honest leader, at will** | A follower times all of an author's bundles, and passes only the newest. The leader dropped that one if its batches had settled meanwhile. With f liars, one honest complaint is enough | The leader takes a newer bundle whatever it holds. One rule less |
| **Choke an honest leader's links** | They can swell its blocks to 215 kB. The test measured 2.26 MB/s for each peer, and a peer reads a control lane at 2.10 | The leader spaces large blocks to 1.5 MiB/s. Among 100 that changes nothing under 125 kB |
| **Keep the lead while waits grow to over 9 s**, among four | A bundle carries eight batches. Each further one added one batch interval, which is a few milliseconds there, so the backlog had to grow long before batches grew large | What is added grows too. From 63 validators on it is the same as before |
| Put off the naming of more checkers for 4.5 s | A false share made the bundle look full at each review, and there are seven spare checkers | The first false share ends the wait: 1.5 s |
| Keep all honest batches out of blocks, but for bundles | If statements were too large, the leader left out signers. Liars can look as ordinary as the honest, and then only the liars' batches had a quorum | The leader also folds the largest sheets, and takes whichever serves more authors |
| Draw a complaint against the winner of a patient election | A deposed leader's unverified proposal set the rank that a later block had to pass, to count as the answer to a statement | That rank and the timer end when the proposer changes |

The longest wait under a leader that orders one bundle in 1.45 s, over twelve such turns:

| validators | 4 | 7 | 16 | 100 |
|---|--:|--:|--:|--:|
| before, s | 9.1, and rising | 5.1 | 2.7 | 2.1 |
| now, s | 3.8 | 3.1 | 2.7 | 2.1 |

Packing a block under the attack on sheets took 28 to 44 ms of the leader's thread, and now takes 10 to 21. Those are single runs of a test build on a shared machine.

**Options that lost.** Reading control lanes faster would let f flooders send the core three times as much. A rule that doubles the batch interval would let a few stuck batches stop an author for many seconds.

**Wrong guesses.** We expected packing to take seconds under attack. And the first test of the framing passed, because in virtual time two bundles 1 µs apart fall due in two wake-ups. It needed a timer that is 1 ms late.

## What held

- A bundle may be signed without an expired or committed batch. A lying leader can then have a validator that lags store a forgery as certified, but no block can order it any more.
- After a restart a validator vouches for what it finds. The header says whether it had to check, and a bundle cannot excuse anyone whom the header names.
- A statement names its epoch and network, and each epoch's machine gets its own seat's link key. A signer cannot count twice, nor a folded row at all.
- Leader and voters use one verifier, whose verdict is the same alone and in a group.
- A hint counts only if the point is on the curve, where y leaves only x and −x. Its limbs stay within the bounds of both backends.

## The tests that were changed with the design

They keep their attacks and limits, but for these:

- The slow member of a bare quorum had lost its test with its rule. The fault is back as a test.
- `l4_nor_hold_back_f_authors…` makes fewer batches than it did, and its authors bundle at once. That hid the third finding, whose test uses the real author.
- `v4_a_slow_validator_skips…` allows ⅔ of the others' checks, not ½. It makes 450 against 742. That is a count of work, in which a batch no longer costs a check, and no promise.
- A server yields to its own batches after 500 ms, not 200, and a checker may lag the quorum by less than it might. [Both were given up on purpose](bundles.md#when-checkers-fall-silent).
- Two lottery tests search for a network in which no liar wins twice. That only makes their count of wins true.

`leaders-strand-one` had longer gaps than before. In the same 60 seeds we now see 3.1 s at most, in a run with no election: the leader owes nothing until there is a bundle, and then holds that.

## What we did not reach

- Neither the simulator nor the scripts limit a lane's rate. The second finding rests on bytes counted, and on no run of real processes.
- An author of full batches is not slowed by its backlog. Above about 30,000 transfers a second from one author, a leader that drags can still build one, up to the author's window. We only computed that.
- Beyond about 800 validators, a block with a bundle of every author outgrows a control message. We only computed that too.
- We did not run the campaign for P6's odds again.
- The compact form of statements came during the review. It has one encoding, and its memory is bounded. But an empty sheet is three bytes and a row is two, so a flood of hollow blocks costs a link's thread more for each byte than before. That was [measured and mended later](review-of-speed-and-goodput.md).
