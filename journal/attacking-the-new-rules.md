# A first reading, and an attack on the new rules

An independent review first read three specifications without the code. It then tried to break
[the new ordering rules](one-timeout-rule.md), and execution before the commit.

## From the pages alone

**When a leader dies,** every validator goes on passing it certificates, and times each. After 750 ms it complains to all, which binds it to nothing.
On f+1 complaints it signs a timeout, and a quorum of those makes a TC. No next leader is fixed. Everyone proposes a child of its highest QC with the waiting
certificates, and a signature on a counter. After 350 ms all vote for the lowest hash of those signatures. A QC makes its proposer the leader; without one, all time out and draw again.

**When an author floods,** each peer drops what is beyond its cap or quota. The dates that the author wrote on its own batches prove the flood, so the peer stops reading
its batches for a minute. What was certified is still ordered and fetched. An author that stays within its cap is simply carried.

The code agrees with both accounts. But the reader could not have implemented all the rules:

| page | where the reader stumbled | now |
|---|---|---|
| ordering | who "holds" a certificate; "in force", "waits", "failed", "full block with equal turns"; "draw" used before it is defined; who leads first; who enforces the bar; V4's "chosen by its position"; L6's reason | defined, or given as a formula |
| ordering | "timeout" is a message and a time, so "your first certificate for a timeout" read as a TC. "Handover" also means a change of epoch. One row had a double negative | reworded |
| dissemination | "dates", "lane", "stalled" and n were never defined; the bursts of the cap and "too sudden" had no numbers; D8 could mean that an author excuses itself | defined |
| failover | whose window F1's first question means | reworded |
| failover | "busy" and "timeout" carry many cases, and F8 and F9 took three readings | left; this page was not checked against the code line by line |

## What broke

Nothing that we tried forked the log. All three findings are in [the register](bugs/register.md), each with a test that failed before.

1. **There was a third way to keep a block from its quorum.** A leader shows its own timeout to one validator, which follows it and never votes again in that round.
   The rest see a late commit, and grant the long timeout. Each won election wasted 3 s, where we had reckoned with 1.3 s.
2. **An honest validator could be banned** through the new exchange of rival signatures.
3. **Keys can now change, and tickets had assumed that they cannot.** The leader of an epoch's last block can still try many such blocks, but only within its timeout and once in an epoch. We did not measure what that gains.

For the first we tried three cures against the first form of `strand-one`, with 31 validators and 140 seeds. Each also announces certificates that are on the branch.

| cure | gap between receipts, p50 / p99 | price |
|---|---|---|
| none | 3.3 / 8.8 s | |
| no long timeout after anyone's timeout, in elected rounds only | 3.3 / 6.5 s | the first leader still gains 1.5 s |
| **the same in every round** | 1.9 / 7.0 s | one liar can deny an honest leader the long timeout |
| echo f+1 complaints and time out on a quorum's, as in Bracha's broadcast | 0.9 / 1.5 s | 70 to 170 ms more for every dead or silent leader; `leaders-stretch-patience` misses in 26 of 400 seeds, up from 15 |

The echo removes the cause, but its figures flatter it: the other attacks still work. It also slows the common failure to guard against a rare one. We chose the
single condition, which elections already had. Its price is small, because [the long timeout gains little](one-timeout-rule.md#what-else-went): 0.6 s at the median with a slow disk.
In one seed of `hosts-third-returns`, where 33 restarts bring timeouts, p99 was 3.09 s without the cure and 3.07 s with it.
The losers were switches in a scratch build, and were not committed. Announcing what is on the branch took the p99 from 8.9 to 7.8 s with 31 validators, and changed nothing with 10.

The odds after these changes (`git show 57083689:results/simulator/README.md`) are with the simulator's results.

## What held

These were read for flaws, not attacked with new adversaries.

- **Receipts.** A commit voter's share is signed only once the commit vote is synced, names the block, and needs a quorum. A share for an abandoned block is never evidence.
- **Tentative state.** The executor compares the digest before it keeps a tentative block, and a leader can waste at most 16 blocks' execution before it is deposed.
- **Checks in groups** use random weights and check the subgroup, and a signature has one encoding. So bad signatures cannot cancel, and a ticket cannot be varied.

## `leaders-stretch-patience`: a wrong guess

It misses its p99 of 3 s in 15 of 400 seeds with 7 validators, and in 1 of 60 with 31. We blamed the two timeouts that a lone certificate waits, as the last entry did.
Announcing every certificate after a complaint gave 18 misses, and announcing after half a timeout gave 13. We kept neither.

The traces show another cause. In 12 of those 15 seeds, the slow transfers belong to clients of a lying validator. The simulated client waits 1.5 s before it tries another.
Its copy then meets a leader that drags, and an election: about 1.5 + 1.0 + 0.8 s. With some 170 transfers in a run, two such transfers decide the p99.
We did not trace the other three seeds. No rule of ordering is wrong in the 12, so the limit stays and is still missed.

## Not done

Liars that hide the QC of a round's first block can choose between two draws once in an attack. We confirmed that from the code, and built no adversary for it.
