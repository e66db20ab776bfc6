# How long liars can stall a recovery

## The problem

One drawn seed in 97,000 went 11.3 s without a receipt. And our odds for P6 came from arithmetic on the
usual patience, although we had since given leaders three times as much when no voter can be spared. Liars
can arrange that by ignoring pings. No adversary tried it.

So we built one. `stall` makes empty blocks until the waiting certificates are nearly overdue, proposes
them, and gives one voter a rival block so that the rest wait for a commit that cannot come. Every liar that
wins the next lottery does the same. `stretch-patience` only drags.

## Rationing the longer patience

Real hosts need that patience ([real-hosts.md](real-hosts.md)), and a voter cannot tell an honest leader with one
slow voter from a liar with one misled voter. So we kept it, and limited how often it is granted: once in a stall,
and for 10 s in all before a leader is deposed.

    tidewater-lab sim --validators 31 --seeds 0..400 --situation leaders-stall

| at be01f53 | longest gap, p50 | p90 | p99 | worst | over 10 s |
|---|---|---|---|---|---|
| the ration switched off | 5.0 s | 10.3 s | 13.6 s | 20.7 s | 45 |
| rationed | 4.5 s | 6.6 s | 9.0 s | 11.0 s | 2 |

The dragger used to hold the median at 2.3 s for good. It is now deposed, and over 45 s the median is 0.5 s
and p99 3.1 s. In a shorter or lighter run it misses our limit of 3 s by more, since a recovery counts for more.
We first dropped that limit from the situation, which was wrong. It is back, and the miss is in the register.

We did not shorten the winner's time further. It would save about 0.5 s a win, but an honest winner has the whole
backlog to verify just then, and the simulator has no CPU with which to show whether it could.

## A mistake: taking turns in small committees

In the failing seed, two liars of seven won seven lotteries in a row. With f of 3 or less, letting the round's
number say who goes first seemed to bound that at f rounds (1e223e8). The seed's gap fell to 2.1 s, and every
adversary passed. A review then showed that a leader *chooses* the round's number, by closing rounds: one liar of
four could come first every time, for ever. None of the simulator's liars closes rounds. We went back to the lottery.

The same trick lets a lottery winner pick the best of its next few tickets. So a recovery round now stays open
for 2 s, which is about as long as a winner lasts without ordering anything.

For the seed itself we looked again. The liars' wins cost 0.8 s each at first and 2 s at the end, because the backoff
had begun: it counted four rounds that failed before the network was stable. It now begins five rounds later, and that
change alone brings the gap to 7.0 s. A network whose waits are too short for a reason that no validator can
measure now takes five rounds longer to adapt.

## Tickets that cannot be steered

A liar knows its own tickets, so while it leads it can close rounds until good ones come up.

- Signing the TC or a QC as well does not help. A sum of signatures depends on who signed, so liars could try many
  sums, and honest validators would hold different ones.
- Mixing in a partner's signature lets a lying partner veto an honest candidate.
- A threshold coin would do, but needs keys that are made together, and the ceremony has no such step.
- The cheapest that we found is to sign the number of *failed* rounds, which closing a round does not change.
  Liars can still see a lucky run coming, but must go through real recoveries to reach it. We built that (159abf6), for
  eight bytes in every header and vote.

The count is not quite unique. A QC and a TC do not say whether the round between them was ever opened, and each rule that we
tried on paper leaves liars a choice of two draws once in a stall. Letting a TC jump to the next multiple of a large number would
need no new field, but changes what a timeout promises, and so the safety argument.

The same commit bars the last deposed leader from the lottery. Barring more could bar the honest, and raise the liars' share above a third.

## Overtime only with an excuse

`stretch-patience` was deposed in the end, and that was its p99: 1.75 s of dragging and then a recovery. To stay under 3 s it has to go early.
Its commits were prompt, so slow voters were no excuse, and overtime now asks for one. Under a light load it would still have had
twice the patience, so authors call witnesses early (43547eb). With 31 validators and 28 seeds, the median p99 fell from 3.9 to 2.1 s.

That did little for `stall`, whose first winner now used the stint instead. Waiting cannot mend a split vote, so a split forfeits it (60b2fde).

| `leaders-stall`, 31 validators, 140 seeds | longest gap, p50 | p90 | worst | over 10 s |
|---|---|---|---|---|
| 6801704 | 4.6 s | 6.6 s | 11.0 s | 2 |
| with the excuse | 2.3 s | 6.2 s | 7.5 s | 0 |
| and the forfeit | 2.3 s | 4.7 s | 6.0 s | 0 |

A review showed the forfeit's price: one made-up vote, with a bare quorum and one slow voter, cost two failed rounds where there had been none.
Asking for f+1 rival votes would prevent that, but the attack misleads only one voter. We kept it, since the price is seconds and P6 is a promise.

**That table flatters us.** The adversary was timed for the old limits, and its own honest machines were complaining of their leader.
We silenced those, and tried a dozen timings (`stall-closely`). The best costs 1.8 s a win and not 1.2, and passes 10 s in 2 of 400 seeds,
as often as the old attack did on the old code. With the same improvements to its winners, the old attack passes 10 s on the old code in 6 of 200.

**On real processes** we looked for leaders deposed without need. A hundred on one machine at 12,000 a second sent no timeout. With 31 on the reference
network at 30,000 a second, and the next ten leaders losing power, old and new sent as many timeouts, and p99 was 2.5 and 2.6 s (one run each). At 8,000 a
second on a machine with a load average of 140 to 200, two runs each had a p99 of 5.6 and 9.6 s before, and 10.6 and 12.1 s after, with a quarter more timeouts in the last.
The load was highest in the new runs, and other code had changed too, so we cannot say whether the narrower overtime costs anything there.

## What we did not build

- **Ignoring candidates who ignore pings.** It would beat our adversaries, and not one that answers again once it is deposed.
- **Less time for a winner.** An honest one needs nearly all of it on a worldwide network, and has the backlog to verify.
- **Going back to the last winner** after a successor fails. An honest one would end every attack in one round, but a lying one could never be shaken off.
- **Signed proposals,** so that a split vote convicts the leader at once. That costs every validator a check for each block.
- **Candidates that carry the waiting certificates,** so that a win is either service or a short round. This looks best, but voters must agree on what a
  candidate owes, so the TC would have to name certificates.
