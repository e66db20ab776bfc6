# ordering-19: the leader of an epoch's last block could choose the next epoch's draws

**How it showed.** By reading, and then in a test. An epoch's draws started from the hash of the last block before it. The proposer can try many dates for that block,
and work out the liars' tickets for each. With 200 tries, five liars of 16 won 39 of 48 draws, where 15 are their share.
By arithmetic, 10,000 tries let 33 liars of 100 win five draws in a row about four times in ten. That takes a few minutes of one core, and can be spread over many.

**Cause.** The draws had to be unknown while members chose their keys, and the only later fact that all agree on is made by one leader.

**A second cause.** Even a perfect random number for each epoch would not do. A lying leader keeps the lead through handovers, can force 144 a day, and knows the liars' own tickets.
So it can wait for good draws. In a model of 33 liars among 100, the best of 144 epochs gave them four wins in a row 28 times in 100, where one epoch gives 1.2.

**Fix.** Liars may know the draws, but nothing that they can try many times goes into a lot (L5).

- An epoch's draws start from the day of its root's timestamp. Honest clocks hold that within seconds, so a leader gets one new set of draws a day.
- A ticket names no epoch, so the founders' lots are the same in all epochs of a day. Each is secret until an election shows it.
- A key that is not in genesis could be chosen to suit those draws. So its lot is the hash of the network, the draw and its seat.

No stored or client format changes, and a joiner or a snapshot needs nothing new: genesis and the handover say it all. Epoch 0 is as before.

**Tests.** `l5_the_leader_of_the_last_block_cannot_choose_the_draws_to_suit_the_liars` was the expected failure, under another name. It now varies the date too, and takes each handover from another day. Before the fix its liars won 30 of 48 draws.
`l5_handovers_bring_new_draws_only_once_a_day` and `l5_a_member_cannot_try_new_keys_until_its_tickets_win` failed before as well.
The last replaces `l5_the_draws_of_an_epoch_are_unknown_while_its_keys_are_chosen`, which tested the old means to the same end.

**Cost.** [The lots of later keys are public](ordering-20-lots-of-later-keys-are-public.md). On a day whose first draws suit the liars, they can use them again after each handover.
Builds from before and after this change cannot elect a leader together after a handover. [The figures](ordering-6-odds.md#a-third-attempt) show no other cost.

**What we weighed, on paper only.**

| idea | why not |
|---|---|
| a seed from unique signatures of the old committee | Whoever collects a quorum of them chooses which, and so has countless versions. If only the lowest counts, a leader leaves out those below a liar's, for which the liars have chosen their keys. If all must sign, one liar stops the handover. And see the second cause. |
| a threshold signature for each epoch | It needs a shared key that is made anew for each committee, and the second cause stays. |
| let the draws run on from epoch to epoch | Slightly better than the day, but the handover would have to carry the draw, in every SDK and every saved receipt. |

**An independent review.** We found no way to a wrong answer: no S rule reads a draw, and no other statement leaves out the epoch.

- A ticket of another epoch is good only in its owner's candidate, whose signature names the epoch. A founder cannot go back to its old key (G6).
- Every committee is built from genesis and one certified handover, so no clock, midnight or snapshot can make validators differ. `l5_a_validator_that_skips_epochs_draws_the_same_lots` shows that, with seats that move.
- By reading, a lucky day cannot be replayed at will. Each replay needs a lying leader, an honest incumbent stays, and L3 gives liars the lead about six times a day.
  A committee that takes turns has no incumbent, so there every handover replays the day's run, of at most f wins. Nor can a leader keep the date back by more than a few seconds.
- `l5_a_member_cannot_try_new_keys_until_its_tickets_win` is stricter than the test that it replaced: that one checked only that draws differ, and this one that no key changes a winner.
  The planted bug `old-epoch-counts` still takes the epoch out of every signature.
