# One timeout rule, and elections that serve clients

## The problem

Each attack on leadership had been answered with a rule: overtime, its stints, their forfeit, unrest, spare voters. A newcomer could not follow
them, and they did not suffice: 12 of 2,000 attacks on 31 validators passed P6's 10 s. All of them guessed at one question: is this commit late because
a voter is slow, or because the leader has split the vote?

We first wrote the adversary that we lacked. `mislead-one` shows one voter an *invalid* block, so that no rival vote appears. It was worse than any that we had:
a median gap of 4.5 s with 31 validators, against 3.0 s for `stall-closely`.

## Making the question go away

A leader has two ways to keep a block from its quorum. We closed both (3beee4c), so a late commit now always earns the long timeout.
([There was a third.](attacking-the-new-rules.md))

- **It shows a voter a rival block.** Proposals are now signed. A voter that sees a vote for a rival sends that voter the leader's signature, and the two signatures depose the leader.
- **It shows a voter rubbish, or nothing.** We had planned to convict it for that too, but rubbish need not be signed. The voter now fetches whatever f+1 have voted for, and votes for that.

We did not put the leader's signature in every vote. It would save two hops once in an attack, and add 96 bytes to 1,600 messages a second.
The signature joins the check of the block's certificates: under load, checks stayed at 168 a second, and the signatures in them rose from 250 to 288 (31 validators).

## Candidates that carry certificates

The plan was that each timeout names a certificate, and a candidate must carry all that its TC names. We did not build that. Timeouts with different contents cannot be summed,
so under load a TC would take 67 pairings to verify, and every candidate, timeout and pong carries one.

Instead each validator announces a certificate beside its timeout, and judges the winner by its own announcements. It still votes for a candidate that lacks them, so honest
validators that have seen different things cannot split the vote. But it complains as soon as the QC is there. The first winner of a stall mostly owes nothing yet.

Then a liar does better by keeping its own candidate from committing. The QC and the commit each had their own 450 ms; now the commit has 750 ms from the vote.
`spoil-elections` uses all of that, and wastes 1.3 s with each win, where `stall-closely` used to waste 1.8 s. We wrote it ourselves, so somebody else should try to beat it.

## Before and after

The longest gap between receipts, with 31 validators and seeds 0 to 199. The first column is the commit before 3beee4c, and for `mislead-one` the code before 8bf4547's fixes.

| situation | before: p50 / p99 / worst | after |
|---|---|---|
| `leaders-stall-closely` | 3.1 / 8.1 / 15.3 s | 2.1 / 4.4 / 6.8 s |
| the same, without the proof against a leader | | 4.2 / 6.1 / 8.6 s |
| the same, without judging the winner | | 2.1 / 5.1 / 9.7 s |
| `leaders-mislead-one` | 4.5 / 9.9 / 11.7 s | 1.6 / 2.8 / 4.0 s |

The old adversaries would have served clients by accident, since their honest machines now fill their candidates. We made them stand empty.

| situation | validators | seeds | p50 / p99 / worst | over 10 s |
|---|--:|--:|---|--:|
| `leaders-spoil-elections` | 10 | 3,000 | 1.5 / 4.1 / 6.7 s | 0 |
| | 31 | 1,000 | 2.2 / 5.2 / 7.5 s | 0 |
| | 100 | 40 | 2.3 / 4.8 / 4.8 s | 0 |
| `leaders-stall-closely` | 10 | 2,000 | 1.3 / 3.9 / 6.1 s | 0 |
| | 31 | 600 | 2.0 / 4.4 / 6.8 s | 0 |
| | 100 | 40 | 2.1 / 5.5 / 5.5 s | 0 |

That is too few seeds to show one in 1,000 with 31 or 100 validators. By arithmetic it takes six or seven wins in a row: 1 in 729 to 1 in 2,187.

With the simulator's model of hosts, 100 validators at 150,000 transfers a second used 1.58 cores each where they had used 1.57, and p99 moved by 10 ms or less (three seeds).
When the leader died there, the gap fell from 1.19 to 0.96 s, and p99 stayed at 1.95 s (one seed). None of this has run on real hosts.

## What else went

| removed | before | after |
|---|---|---|
| overtime and its rations. A third down and one disk 300 ms slow, 31 validators, 12 seeds: wait for a receipt, p50 / p99 | 2.0 / 6.2 s | 2.0 / 5.4 s. With no long timeout at all, 2.6 / 6.4 s |
| strikes and probation in L3. `leaders-silent` for 120 s, 31 validators, 8 seeds | 455 / 1,439 ms | 469 / 1,591 ms |
| votes to the leader alone, and the pace. 100 validators on one machine at an eighth of the usual rate of blocks, against 77cd891, which also pooled batches | 90 kB/s sent by each | 166 kB/s, of which 47% is votes |
| forgetting a stall when the round trip falls | every script passes | every script passes; the probe does that work |
| asking the leader for a lost proposal, and a private way to pick peers | | the common picker; a leader resends its open proposals when a link returns |

For L3 we first tried 32 s for each recent failure. Its p99 was 1,701 ms, so the second failure now brings 128 s, as it did before.

`Ordering` had 30 fields that 17 files shared. It is now 15 parts with private state, joined in three files. Its tuning constants fell from 65 to 53,
and bare factors from 31 to 23. **The code did not get shorter:** 4,722 lines became 5,000.

## What got worse, and what we got wrong

- **`leaders-split-votes` is slower.** With 10 validators its p90 gap rose from 1.9 to 2.5 s, and its worst fell from 5.7 to 4.7 s. We believe that the f voters who are shown a block
  now wait the long timeout, so that every other honest validator must complain.
- **`leaders-stretch-patience` still misses its p99 of 3 s** in a few seeds, and not in the same ones: 2 of 60 with 31 validators (1 before), and 2 of 200 with 7 (5 before).
  Under so light a load a certificate waits for its author's timeout and then for everyone's. In the seed that we traced, a liar then won the election.
- **One script failed under the new rule,** a leader that dies after a freeze. We had expected to keep some of the old rules for it. The cause was an older bug, which hasty complaints
  had hidden: a leader could [save up time](bugs/register.md#a-leader-could-save-up-time-while-authors-were-busy) while authors were busy.
- **Our first `cancel-keys` did not stop the old code.** A liar's honest machine made the TC with its own true timeout, and showed it to everyone. An adversary proves nothing until it has been seen to win.
- **The simulator missed two planted bugs.** It asked the code under test for a TC's highest rank, and it saw a missing fence only if that led to a double vote. It now works the rank out itself,
  and checks the fence directly. It finds the first within 600 seeds, and the second in half of all seeds.

## Not done

A voter still verifies a block's certificates after the proposal has arrived. To do that sooner it would need them sooner, which is more traffic.
A proof that a leader has equivocated deposes it, but is not kept as evidence for operators.
