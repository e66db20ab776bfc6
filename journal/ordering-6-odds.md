# ordering-6, limits-7: against active liars, recovery within 10 s is only likely

Still open. The odds for a day of attack are far better, but nowhere near one breach in ten years.

**How it showed.** By arithmetic. Liars win a third of all elections, and an honest winner gave them the lead again after 128 s: over 600 tries a day.

**Cause.** A liar with the lowest ticket can always split the vote, and the others cannot tell that from an honest winner whose last vote is on its way.

**What we did.** No validator [times out alone](ordering-2-spoiled-elections.md) any more. And an elected leader now stays for an hour after three leaders were deposed in a day, and for a day after four.
That leaves about six tries a day. [The odds](../docs/ordering.md#how-long-a-recovery-takes) are worked out for the slowest stable network, which is why one try looks worse than the 1 in 1,000 that we used to claim.

**Tests.** `l3_after_three_leaders_have_been_deposed_the_next_stays_for_an_hour` failed before. `p6_holds_even_if_liars_win_every_election` is expected to fail: its liars are the f validators that hold the next winning tickets.

**Cost.** After a bad day the lead can stay for a day with a validator that is badly placed. And the echo of complaints makes each split vote one message delay longer, so a single try is somewhat likelier to succeed.

**What we weighed, on paper only.**

| idea | why not |
|---|---|
| end an election once its votes show that no QC is possible | The liars' votes are always still possible. If one honest voter of 67 is misled, the other 66 see only what a liar could feign. |
| send the next ticket with the timeout | Voters need the candidate too, and a liar shows that at the last moment, so the window is no shorter. Sending the candidate early saves one delay of seven, but its parent is not known before the TC. |
| bar the winners of failed elections | Validators differ on who they were, which splits every vote. And with 33 liars it changes little. |
| keep the lead among those that have served well | A liar can serve well first. |

Ten years needs either a win that wastes under 0.6 s, or an honest leader that never hands the lead on. The first is another kind of election, such as several graded votes in one round.
The choice between two draws is still there.
