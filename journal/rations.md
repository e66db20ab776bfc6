# Liars within the caps, on validators with a third of a core

**We built this (3046d29 to ff778ae) and [removed it](#why-we-removed-it).** D22 and D23 are rules of those commits.

## The problem

With 100 processes on 32 vCPUs at 8,000 a second, `replay` acked 97.8% and `junk-parcels` 98.7%, and the median
wait under `flood-within-cap` was 13 s. The caps allow 166 MB and 2,000 batches a second, and that machine carries about
14 MB or, beside this load, 100 batches.

    NETWORK= scripts/campaigns/fault-campaign FOLDER 100 8000 replay junk-parcels flood-within-cap

We had blamed the replayers' 82 tiny batches a second. A line printed at each sealing showed as many again from
*honest* authors: a replayer also sends an old parcel to everyone, and each of 67 helpers made a batch for it.

## The principle

A busy bank cannot be told from one liar, so the most that we can ask is that all liars together get no more than one
busy bank may. That is max-min fairness under a budget: nobody is cut while the sum fits, and then the busiest are cut to one level.
The budget is a guess from the pace, so a load that the middle peer shares is always let through. D22 and D23 apply this
to batches, to their bytes, and to parcels. Nothing changes at a pace faster than 4.

## The options

One run each. Those marked * had 16 or 20 s of load and deadlines of 15 s, and their `replay` had no restart. None of the losers was committed.

| tried | result | why |
|---|---|---|
| one tab of work, a batch counting as 128 KB, and pauses in reading | `replay` 38% acked and P6 broken; `junk-parcels` 89% | helpers' batches for stray parcels raised the middle, and their cost had honest parcels declined |
| and small parcels only in turn | `replay`* p50 3.4 s | after a pause the links read a whole backlog at once, so a pause limits no count |
| and dropping what comes during a pause | `replay`* 16% acked and P6 broken; at 256 KB a batch, 99.5% and p50 5.2 s | honest bytes bought the liars batches, and honest authors were cut after their turns |
| batches and bytes on separate tabs | `replay`* all acked, p50 0.9 s; flood* 72%; junk* 75% | junk filled a helper's budget in one extra turn |
| and few small parcels from each forwarder; any late batch is a backlog | junk* all acked; flood* 95% | the flood was late because we had paused, and 90 MB got in |
| and 30 s without reading for twice the due; a backlog's dates must be an interval apart (3046d29) | all three held | a review showed that it shut an honest third out after a heal, since they had kept a faster pace while cut off |
| **no such penalty; exceeding the due forfeits the backlog** | all three held | |

Every run of the three rows with the last two designs, of 280,508 transfers. The last of each is the last design (reports: `git show 77cd891:results/faults/rations/table.md`).

| | not acked | p50, s | p99, s |
|---|---|---|---|
| `replay`, before | 6,295 | 6.9 | - |
| after | 0, 1, 2, 121, 12 | 1.1, 1.5, 1.6, 1.8, 1.9 | 7.7, 8.4, 10.9, 12.5, 11.3 |
| `junk-parcels`, before | 3,573 | 10.9 | - |
| after | 0, 0, 0, 0 | 0.7, 0.8, 0.7, 0.7 | 2.8, 3.0, 2.5, 2.7 |
| `flood-within-cap`, before | 2 | 12.6 | 32 |
| after | 0, 0, 0, 0 | 0.5, 0.5, 0.6, 4.0 | 8.0, 9.6, 12.1, 16.2 |

`replay` may leave 280, so it has little slack. The "before" is 5dbe6bc, and other changes came in between.

## What it costs

One run each, just before 3046d29. Without faults at 16,000 a second p99 was 656 ms. At 8,000, against the campaign at 5dbe6bc,
p99 was 0.65 s for `one-validator` (0.75), 3.0 s for `leaders-crash` (2.9), 3.0 s for `clock-skew` (2.6) and 20 s for `partition` (21).
But `one-validator` says little of a hot spot here: its counters show that all validators forwarded, so the SDK had moved the clients.

One forwarder can now hand off no more than the budget, which by arithmetic is 21,000 transfers a second at a pace of 7.8. The simulator has no CPU, and
can keep a slow pace under a load far beyond that. There `sim --validators 16 --seeds 0..3 --pace 5 --situation hot-spot` now has the hot
validator send 2.4 to 3.5 times the mean, where it sent 1.5 and 3 is allowed. With `flood-within-cap` p99 went from 0.8 to 1.3 s,
with `junk-parcels` from 0.6 to 1.0 s, and `hot-quarter` stayed at 0.7 s.

## What it left

**A flood's first seconds.** Transfers sent at its onset wait 8 to 16 s, and in the last run one client went 9.3 s without a receipt, where 10 is allowed. A paused lane's kernel buffer fills, and 3,300 of them took 8 GB.
On this virtual machine fresh pages are dear: in one profile, taking them for sockets was 42% of all CPU. That also adds noise to every run above.

**The lab's liars overrun their rations, and so get little.** One that kept to them would get a batch an interval and 160 KB/s as an author, about
140 KB/s from each helper, and a burst of 64 late batches after a silence. By arithmetic that is more than the honest load of these runs. We have not built it.

**A committee split across a pace of 4.** Receivers count batches by their own interval, so honest authors at a much faster pace were held up: in a script,
291 of their 1,920 transfers were ordered in 14 s. Liars can bring that split about, if between half and three quarters of the honest ask for a slow pace.

## Why we removed it

It made two rows of our campaign pass, and that is what it was for. But it did so because our liars are greedy: one that kept to its rations would do
much the same harm. For that we would have had some 400 more lines of protocol, a new way for liars to starve honest authors, and a hot spot that breaks its limit of
three times the mean. Without it every promise holds in those rows, and a few per cent of transfers pass their deadline on validators with a twelfth of the CPU that the caps are sized for.

So [the bug](bugs/register.md#open-liars-within-the-caps-can-saturate-validators-that-have-a-third-of-a-core) is open again. One finding is worth keeping: a single stray
parcel, sent to everyone, has every honest helper make a batch. That multiplies a liar's cost by 67, and could be stopped without any budget.
