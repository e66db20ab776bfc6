# The last campaigns before 0.1

## The questions

1. Since the redesigns of history, dissemination and credit, no commit has had more than a few thousand seeds. Earlier campaigns found one bug in about 25,000.
   The whole campaign with `--odds` has over 200,000 seeds, and would fill our one machine for several hours. What does it find on a4ad8b87, and does it hold on the code that we release?
2. Every figure of [version 4 on hosts](ceiling-on-hosts.md) is one run. On 100 hosts, in turn with 0ee91255, three times each: what are the released code's waits and CPU?
   Do the last changes shorten the tail with a third down, with liars and at a change of keys? What do bursts and slow lying leaders do?

## Many seeds

Our wrong guess was that 2,300 seeds with no failure meant a sound campaign. Its named situations had not run since the redesigns.

| build | seeds | what failed |
|---|--:|---|
| a4ad8b87 | 63,000 | 20 drawn and wide seeds; all of `third-returns-31` and `hot-spot-100`; 7 of 12 of `leaders-stretch-patience-100` |
| 576df9c0, without those three parts | 66,790 | 9 wide and 12 coded seeds |
| 52f5ae93 (`git show 57083689:results/simulator/52f5ae93.md`) | 209,047 | 47, among them all of `overload-100`, which the first two had not reached |

**A backlog filled the windows for live traffic.** D20 counted a returner's unexecuted history against each author. So it checked 72 of 1,200 live pushes, dropped many, and fetched them again: twice the bytes that it had missed.
Counting from the committed height mended five seeds with gaps of 11 to 46 s, and took `third-returns-31` from 50 s to between 27 and 38. [The review](review-of-the-tails.md) found the rest, and a fault in that fix.
Larger cuts gained nothing. Always yielding to live traffic halved the p99 but not the time. Having late authors hand off everything made both worse.

**Five failures were the checker's.** It verified one receipt with the committee before a handover that the validator held. Four times it blamed a leaver, whom no member answers, for its clock.

The reviews of [coded history](review-of-coded-history.md) and the notes on storage-82, storage-84 and storage-85 have the others. What failed on 52f5ae93 came too late to mend, and we do not call that code 0.1.

## Hosts

The figures are at `git show 57083689:docs/performance.md`. A batch for every block took the median from 587 ms to 543, and CPU rose from 1.15 cores to 1.32, on other hosts and with the new index.
Against 0ee91255 on the same hosts, the median and the CPU fell by 11% and 22%. That is far from twice the best public system.

52f5ae93's one run at 150,000 had the worst p99: 739 ms, against 686 and 682 for 576df9c0. We do not know whether the hosts or the last fixes did that. At 300,000 the order was reversed.
Only two runs lasted 90 s, since each costs 55 core-hours. Hosts of 4 vCPUs, lost packets and real power losses were not run again.

## A hundred processes on the release

A run with 100 validators needs a whole machine of 32 cores for one to three minutes. Ours is free for 24 minutes, which is about a third of the 46 runs. 26 of them have not run with 100 since 2545af0.
The question for one more machine of 32 cores: **do the attacks on leaders, data and clients still hold among 100 processes on 2ddc45d4?** It has half of our memory, so it gets the runs that write the least.

We chose both orders beforehand. Each machine goes on until its time is up, and makes each run once.

| machine | runs, in order |
|---|---|
| ours | the five with a mark: `partition`, `replay`, `handovers-liars`, `handovers-crashes`, `overload`. Then `no-faults`, `liars`, `all-lose-power`, `rotate-keys`, `leaders-equivocate`, `read-history`, `replace-all`, `partition-no-quorum`, `wipe`, `rollback`, `flood`, `handovers-sleeper`, `leaders-lose-power`, `lose-marks`, `partition-one-way`, `full-disk`, `wipe-in-turn` |
| the other | `leaders-crash`, `withhold`, `leaders-censor`, `forge`, `slow-cpu`, `lie-to-clients`, `leaders-pause`, `one-more-restarts`, `leaders-stall`, `swap-data`, `leaders-silent`, `steer-fetches`, `leaders-split-votes`, `corrupt-disk`, `leaders-drag`, `slow-disk`, `leaders-stretch-patience`, `one-validator`, `clock-skew`, `loss`, `tiny-batches` |
| neither | `flood-within-cap`, `junk-parcels` and `costly-parcels`, whose junk fills the memory |

**The answer is yes, but for one run.** [The results](../results/faults/README.md) have the rows. The other machine's host withheld most of its cores at first, and its first run, `leaders-crash`, acked 59%. A control without faults then had a median of 9 s, against 1.1 s on ours.
From the fifth run on, one to eight cores were withheld. Our wrong guess was that a fresh machine is a quiet one: the control should have come first.
