# Keeping the election: the replacement that did worse

**Read this before you replace L5.** We designed a replacement, built it roughly, simulated it, and dropped it. It was no surer against liars on real hosts, and clearly worse when honest hosts stall.

## The problem

The election has many rules, and P6 against liars is [only a probability](bugs/ordering-6-odds.md). A dead leader costs a worst second with a p99 of 1.9 s among 100. We hoped that a simpler design would mend all three.

We called it *trials*. Each round has one winner, which a threshold coin names in public. The winner has a fixed time, and else the next round begins. There is no tenure, so a leader stays until it fails, and it is suspected quickly.

The odds below come from a model. Times come from the simulator with rough patches, which were never fit to commit. Each p99 is one seed.

## Each part by itself

| part | one try passes 10 s, 1 in | worst second's p99 when the leader dies | what it does to the rules |
|---|---|--:|---|
| the election as it is | 240 to 730 | 1.88 s | |
| an honest leader stays for good | the same | the same | drops tenure, the least stay and claims, and needs a new test of slowness |
| an election ends at a fixed time | 770 to 2,300 | the same | drops three cases of L5, and adds a timer and a step that members report |
| suspicion after 280 ms | the same, with more tries | 1.64 s | adds two messages and two numbers |
| voters depose a leader that drags | the same, with more tries | the same | adds a tighter timeout |
| all of trials, with the coin | 22,000 at best; no better on slow hosts | 1.87 s; 1.56 s with quick suspicion | drops L5, L6 and most of L3, and adds ten rules |

With a third dead as well, that p99 was 2.6 s for the election and 2.8 s for trials. The patch's winner began with bundles only, so trials may look a little worse than they are.

## Why it lost

**A fixed timer cannot wait for a slow voter.** A bare quorum needs every member. A trial succeeds only if all are prompt at the same moment, and otherwise it throws its votes away. The election keeps them, and waits.
This is the longest pause in commits, in seconds, with 10 of 31 down:

| the survivors | runs | the election | with a fixed end | trials |
|---|--:|--:|--:|--:|
| lose 1% of their packets | 4 | 1.6 to 1.8 | 1.5 to 3.3 | 1.5 to 4.3 |
| two stall for 1 s in every 4 | 8 | 1.4 to 3.2 | 1.4 to 4.3 | 1.8 to 3.8 |
| four do so: the median run, and the worst | 50 | 2.7 and 6.7 | 3.6 and **11.2** | 2.9 and **20.1** |
| how many of those 50 passed 5 s | | 3 | 17 | 9 |

Such stalls are outside P6, but shared hosts have them.

**The good odds need quick hosts.** The timer must come from steps that members report. Liars report long ones, so the slowest honest member sets it. One in 22,000 assumes 200 ms for a message's way.
At 350 ms the odds are those of the election, and stalls took that figure to 790 ms.

**Silent validators would cost time.** One that answers pings and proposes nothing wastes a whole trial. In the election it has no candidate, and wastes nothing.
Members also disagree on whether a round is a trial, if one sees a commit late. That one may then time out alone.

**A leader that stays costs something every day.** An election's winner can be anywhere, on any host. The p99 was 677 ms with a quick leader in the UK, 700 to 785 ms from other regions, and 749, 967 and 1,084 ms on slow hosts.
L3 leaves such a host within 2 s. We tried to have the leader judge its own checks and syncs instead, and it noticed nothing.
Liars would only be delayed. They win a third of the elections, and can keep the lead by behaving until their lots are good.

**Quick suspicion deposes honest leaders.** A freeze of 250 to 500 ms cost the leader its place in six runs of six, and in none with today's timeout. Every such election is a try for liars.

## Other designs, judged on paper

| design | why not |
|---|---|
| a threshold coin alone | Its keys must be dealt through the ledger, and the library is an alpha. But it hides the lots, so try it first if the odds must improve. |
| a seed mixed from the winners' tickets | Half as good as the coin. It must survive handovers and checkpoints, everyone can foresee its order, and a liar's win lasts just as long. |
| a fixed order of leaders | A lying leader picks the starting point by closing rounds. One random coalition in 15 has six seats in a row, which breaks P6 at a handover. |
| voters judge how fast the leader orders | With a third down, honest hosts needed 600 ms. A liar that drags looks the same. |
| electing afterwards, as in VABA, Ditto and Tusk | A third of the draws still fail, and each takes six messages: 1 in 770. |
| the same, barring known liars | 1 in 12,000 or better, but the lists would have to outlast outages. |
| several winners, or agreeing on a prefix, as in Autobahn | The first liar that is undecided holds up all after it. |
| chains of signatures | A true bound, but of 12.6 s. Going by regions gives 8 s, and trusts where members say that they are. |
| trials by the wall clock | The clocks would have to agree within a few milliseconds. |
| a coin from a quorum's signatures | Who chooses the quorum chooses the coin. |
| Simplex and Kudzu; Minimmit and Alpenglow | The first two also lose four delays to each liar. The last two tolerate only a fifth. |
| Raptr's votes on prefixes | It changes the S rules, the signer and receipts. |
| statements to everyone, a leader for each region, or weighted quorums | The log still waits for the furthest region, and with a third down no member is spare. |

## What we did instead

The costs that users met were not in the election. They were elections that need not have happened, and slow leaders that stayed: [a slow signer](bugs/wild-10-a-slow-signer.md), and [a planned stop](bugs/leaders-1-a-planned-stop.md).
[A liar that drags](bugs/ordering-28-a-liar-claims-the-lead.md) got an alert. None of this changes the odds.

The attacks are tests, in ordering's `slow_leaders.rs` and the simulator's `maintenance.rs`. Run any new design against `l5_a_bare_quorum_elects_a_leader_although_four_of_it_keep_stalling` first, since that is where this one failed.
