# ordering-6, limits-7: against active liars, recovery within 10 s is only likely

Still open. In a committee of at most 15, liars now win no more than f elections in a row. In a larger one the odds are nowhere near one breach in ten years.

**How it showed.** By arithmetic. Liars win a third of all elections, and an honest winner gave them the lead again after 128 s: over 600 tries a day.

**Cause.** A liar with the lowest ticket can always split the vote, and the others cannot tell that from an honest winner whose last vote is on its way.

**What we did.** No validator [times out alone](ordering-2-spoiled-elections.md) any more. And an elected leader now stays for an hour after three leaders were deposed in a day, and for a day after four.
That leaves about six tries a day. [The odds](../../docs/spec/ordering.md#how-long-a-recovery-takes) are worked out for the slowest stable network, which is why one try looks worse than the 1 in 1,000 that we used to claim.

**Tests.** `l3_after_three_leaders_have_been_deposed_the_next_stays_for_an_hour` failed before. `p6_holds_even_if_liars_win_every_election` is expected to fail: its liars are the f validators that hold the next winning tickets.

**Cost.** After a bad day the lead can stay for a day with a validator that is badly placed. And the echo of complaints makes each split vote one message delay longer, so a single try is somewhat likelier to succeed.

**Measured,** on the reference network, with seeds from 1,000,000. The longest gap between receipts in a run, in seconds:

| situation | validators | runs | p99 | longest | over 10 s |
|---|--:|--:|--:|--:|--:|
| `leaders-hurry-one` | 10 | 3,000 | 5.7 | 14.3 | 2 |
| `leaders-split-votes` | 10 | 3,000 | 4.4 | 7.1 | 0 |
| `leaders-mislead-one` | 10 | 3,000 | 4.0 | 7.9 | 0 |
| `leaders-stall-closely` | 10 | 3,000 | 4.0 | 7.0 | 0 |
| `backoff` | 10 | 3,000 | 4.3 | 8.5 | 0 |
| `restart-loop` | 10 | 500 | 4.6 | 4.7 | 0 |
| `leaders-spoil-elections`, `-strand-one`, `-post-date`, `-decoy` | 10 | 500 each | 2.3 | 2.9 | 0 |
| `leaders-hurry-one`, `-split-votes`, `-stall-closely`, `-post-date` | 31 | 100 each | 5.5 | 6.5 | 0 |
| `backoff` | 31 | 100 | 4.0 | 10.4 | 1 |

We traced the three breaches. Liars won every election in them: eight in a row in seed 1001184 of `leaders-hurry-one`, seven in its seed 1002046, and six in seed 1000029 of `backoff`.
In the first and the last, one of those elections was patient, and cost as much as three. So the target of no breach in 3,000 seeds is missed, and the full campaigns with 31 and 100 validators have not been run.

**A second attempt** made three changes, and none of them to a safety rule.

- A committee of at most 15 takes turns. It is split into f+1 groups, and each draw favours the next. One group has no faulty member. Test: `l5_in_a_small_committee_no_f_validators_win_more_than_f_elections_in_a_row`.
  The cost is that liars who fill a group are sure of its turn. In a large committee they could so be sure of enough turns to break P6, and smaller turns gain nothing, so there the draw is as before.
- An election ends as soon as its votes show that nobody can win. That saves up to 0.45 s, or 2.25 s in a patient one, but nothing if liars mislead f voters or fewer. Test: `l5_an_election_ends_as_soon_as_its_votes_show_that_nobody_can_win`.
- [A handover no longer gives liars new tries](ordering-16-handovers-gave-liars-more-tries.md), except through its own election.

With seeds from 2,000,000:

| situation | validators | runs | longest | over 10 s |
|---|--:|--:|--:|--:|
| `leaders-hurry-one` | 10 | 3,000 | 5.2 | 0 |
| `leaders-stall-closely`, `-split-votes` | 10 | 1,000 each | 4.6 | 0 |
| `backoff` | 10 | 300 | 6.0 | 0 |
| `leaders-hurry-one` | 31 | 150 | 9.3 | 0 |

Seeds 1001184 and 1002046 now take 2.0 and 3.7 s. **Seed 1000029 of `backoff` with 31 validators still breaks P6,** with 10.3 s. Its liars split the honest votes so that the election is never seen to be lost,
and the patient one takes 3.5 s. A shorter patient election would pass that seed, but would shut out slow voters that get in now (limits-19).

**What we weighed, on paper only.**

| idea | why not |
|---|---|
| send the next ticket with the timeout | Voters need the candidate too, and a liar shows that at the last moment, so the window is no shorter. Sending the candidate early saves one delay of seven, but its parent is not known before the TC. |
| agree on the candidate by unsigned messages before the vote | A try takes about 0.7 s in place of 1.2 s, but every election gets longer. A liar that wins can then behave in the election, and waste its first turn as leader. |
| bar the winners of failed elections | Validators differ on who they were, which splits every vote. And with 33 liars it changes little. |
| keep the lead among those that have served well | A liar can serve well first. |

Ten years needs either a win that wastes under 0.6 s, or an honest leader that never hands the lead on. The first is another kind of election, such as several graded votes in one round.
The choice between two draws is still there. Counting draws from the round after a closing block only moves it: the liars then hide the closing block's QC in place of the opening one's.
To remove it, a TC would have to prove the draw, which changes the timeout's format.

**Review.** In scripts with every message at 175 ms and one honest batch waiting, liars had everyone announce junk, and won with candidates that held only that. Each win took 1.5 s with 31 validators,
and 1.7 s with 13. Four such wins and the first leader took 9.0 s before the honest election began, so a committee of 13 to 15 is at the limit. We found no rule against it: nobody can tell junk from a bank's batch.
We also ran twelve situations with 4 and 13 validators before and after the turns, eight seeds each. None failed, and the longest gap was 5.8 s, against 5.1 s before.

## A third attempt

**Junk.** The cause of those 1.5 s: a winner had a fifth less time only for what we had announced ourselves, and liars choose that by announcing junk first.
Now all that is passed during an election has that head start, less the time to verify it. A win with junk takes 1.36 s in place of 1.53 s, about as long as a split vote.
`l4_a_winner_that_carries_only_junk_wastes_no_more_time_than_one_that_splits_the_vote` failed before. We did not see the 1.7 s with 13 validators again: this script gave 1.53 s there too.
The cost is that an honest winner has 0.15 s less to spare. Our first version gave the whole head start, and starved machines then deposed an honest winner in two older tests.

**Seed 1000029** of `backoff` had taken another course before these changes, and its longest gap is 1.9 s. That mends nothing. Six wins in a row, one of them patient, still pass 10 s.
We found no rule against that. Liars can fail elections during an outage until a patient one is next, and in it they look like [a slow voter](limits-19-feigned-dissent.md).

**Measured,** at 22bebaed and with this change, [ordering-19](ordering-19-last-block-chooses-the-draws.md) and [epochs-12](epochs-12-slow-elections.md) together. Seeds are from 3,000,000, or 1,000,000 for `backoff`.
No run passed 10 s. None of these attacks uses junk or chooses draws, so they show only what the changes cost. The longest gap between receipts in a run, in seconds:

| situation | validators | runs | p99, before / after | longest, before / after |
|---|--:|--:|--:|--:|
| `leaders-hurry-one` | 10; 31 | 300; 150 | 4.85; 5.81, the same | 5.14; 7.03, the same |
| `leaders-split-votes` | 10; 31 | 300; 150 | 4.33; 4.33, the same | 4.55; 4.45, the same |
| `leaders-stall-closely` | 10 | 300 | 3.99 / 4.03 | 4.65, the same |
| `leaders-stall-closely` | 31 | 150 | 5.44, the same | 6.24, the same |
| `leaders-mislead-one` | 10 | 300 | 3.90, the same | 4.59, the same |
| `leaders-stretch-patience` | 10 | 300 | 1.81 / 1.67 | 2.30 / 2.57 |
| `backoff` | 31 | 500 | 3.92, the same | 8.34, the same |
| `leaders-crash`, with `--cores 1 --slower 3` | 31 | 8 | | 5.22, the same |
| drawn seeds | 7 | 200 | 3.92 / 3.85 | 5.83 / 4.03 |
| drawn seeds with handovers | 4 | 200 | 4.78 / 4.70 | 5.53 / 5.50 |
| drawn seeds with handovers | 16 | 60 | | 4.18 / 4.15 |
| wide seeds | 4 | 200 | 4.91 / 4.88 | 6.39 / 5.31 |

**Review.** We tried to frame an honest winner with the shorter time: a TC that is early for one victim, quick pings, messages of 175 ms, and junk for the winner to verify.
With checks of up to 100 ms and syncs of up to 60 ms it drew no complaint. But at a block interval of 200 ms it has less than 50 ms to spare: `l4_a_hurried_winner_has_time_to_verify_what_was_not_announced` fails with that much more head start.

## After an outage

**How it showed.** Seeds 9000017 and 9000098 of `backoff` with 31 validators have no receipt for 11.36 and 11.30 s. Both did so before campaign-30 too.

**Cause.** This bug, and no other. In both, the election that was under way when the partition ended was lost, and liars then won the next seven. Six of those took 1.0 s each, and the patient one 3.5 s.
No wait had grown: the timeout was 750 ms throughout, in the first seed's trace. Two seeds with 8.3 and 9.4 s had five wins each, one of them patient.

**The odds.** Of 3,306 seeds, from 6,000,000, 9,000,000 and 12,000,000:

| longest gap, s | under 2 | 2 to 4 | 4 to 6 | 6 to 10 | over 10 |
|---|--:|--:|--:|--:|--:|
| runs | 2,686 | 588 | 22 | 8 | 2 |

Ten liars of 31 win six draws in a row in one try of 890, and seven in one of 2,750. Our attack does not waste every draw that it wins, so these runs understate a perfect one.

**What the documents had left out.** They named the patient election, but not the time for links to come back, nor the election under way. We ran 686 outages of 6 to 32 s with every message at 174 ms.
Links took about 0.7 s, the rest of an ordinary election up to 1.2 s, a win 1.2 s, a patient win 3.65 s, and the honest election with its receipt mostly 1.2 s. One run broke P6, with six wins and 12.2 s.
By these figures five wins are enough if one is patient, and four if the outage ends at the worst moment. That is one fewer than without an outage, and [the odds](../../docs/spec/ordering.md#how-long-a-recovery-takes) now say so. We saw no breach with so few.

**No fix.** We tried nothing new. The patient election's votes were split 11 to 10, which is just what ten liars that feign dissent can show. Heeding that, or a shorter patient election, shuts slow voters out (limits-19).
Making patient elections rarer would not help, since liars choose how many fail during the outage.

**Tests.** `p6_holds_after_an_outage_even_if_liars_win_seven_elections_in_a_row` is the first seed, and is expected to fail. The campaign's part `backoff-31` may fail in one seed of 1,000 and four more,
only by a gap that begins as the outage ends and is shorter than 15 s.

**Review.** Both marks are sound, and both seeds fail in the same way at cbbf6b0c. Safety is judged first, and clients wait for a minute, so a halt cannot pass for a short gap. Every other mark keeps its share of a tenth.
The campaign's mark cannot see the cause: it allows 7 of 3,000 seeds where about 2 are expected, so a new bug that is as rare could hide in it. In a seed that it excuses, it also hides one transfer's long wait.

## How the manual's odds are worked out

The first lying leader costs 3.0 s, each election that a liar wins 1.15 to 1.35 s, and the last election with the receipt 1.1 s.
So passing 10 s takes five or six wins in a row: one try in 240 to 730. Liars that hide a QC could save themselves one win by spoiling a round, and one by choosing between two draws.
That would make it one try in 27 to 80. None of our test attacks does so. Checkers that fall silent at the same time add up to 0.8 s (D8), which may save them one more.

After an outage there is no first leader. But links take 0.7 s to come back, the election that is under way may be lost (up to 1.2 s), and a win in a patient election takes 3.7 s.
**Then four or five wins are enough: one try in 80 to 240,** if liars have failed just so many elections during the outage that a patient one is among them. The daily odds below count no outages.

With up to 15 validators, liars win at most four draws in a row, so they pass 10 s only with an outage or a trick. At the longest intervals that [the ceremony accepts](../../docs/spec/amendments.md#parameters), a win takes 1.65 s, and they need one fewer.

To try again, liars need the lead again, and by L3 honest winners hand it on only four times a day. Liars win a third of the last elections too, so they get about six tries a day.
**A day of unbroken attack thus breaks P6 with odds of 1 in 40 to 120, or up to 1 in 5 with the two tricks.** A lying member can also [force a handover every 10 minutes](../../docs/governance.md#limits) until it is removed.
An honest incumbent stays, so that is no new try, unless the epoch's first election fails. But a lying incumbent is sure of one win, **which makes the odds 1 in 27 to 80.**
All epochs of one day have the same draws, so that is only one more try a day. If it succeeds, they can repeat it that day whenever they lead.
Anyone can [foresee the lots of keys that are not in genesis](ordering-20-lots-of-later-keys-are-public.md), and remember those that an earlier epoch of the day has shown. That helps an attacker who can choose its members.
A committee that takes turns has no incumbent, so there each handover may give liars a try. The count of deposed leaders is kept in memory, so a restart gives them more tries.
So does an unstable moment, in which f liars and one honest validator can depose a leader. A breach lasts 1.3 s longer with each further win, and never gives a wrong answer.
