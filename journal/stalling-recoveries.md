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

## What we did not build: tickets that cannot be foreseen

A liar knows its own tickets, so while it leads it can close rounds until good ones come up.

- Signing the TC or a QC as well does not help. A sum of signatures depends on who signed, so liars could try many
  sums, and honest validators would hold different ones.
- Mixing in a partner's signature lets a lying partner veto an honest candidate.
- A threshold coin would do, but needs keys that are made together, and the ceremony has no such step.
- The cheapest that we found is to sign the number of *failed* rounds, which closing a round does not change.
  Liars could still see a lucky run coming, but would have to go through real recoveries to reach it. The count
  would have to be in every header and vote, which changes the formats.

Until one of the last two is built, patient liars who hold the lead can probably make a gap of over 10 s when they choose.
