# Handing over: a restart that keeps the ledger and the links

## The problem

A network had one committee for ever. Every part assumed it: a validator's index was in the data folder's label, in
the links, in batch headers and in the size of many tables. We wanted members, keys and rules to change on a running
network, with a pause of at most 3 s. The rules that came of it are in [epochs](../docs/spec/epochs.md).

Nearly all choices here were made on paper, from counter-examples. Only the pause was measured.

## How to enter an epoch

| option | why it lost or won |
|---|---|
| Teach ordering and dissemination about epochs | Every rule would need a second reading, and old messages would still be handled after the switch, which is how diem#6094 came about. |
| Restart the process, as after joining from a snapshot | Simplest, and still correct: any driver may do it. But a restart replays up to 15 s of traffic, on all validators at once, and drops every client and link. |
| **Replace the state machine, and keep the rest** | Won. It takes the path of every start, so it has no rules of its own. The cost is that work in flight must be told apart: jobs, reads, votes and executions carry their epoch. |

What the old machine leaves to the new one is optional: its unfinished transfers and batches, and whether it was up to date. Without the last,
every validator would refuse transfers until the first commit, and the first blocks would be empty.

## Blocks beyond the last

They are committed and on the disk before anyone knows that they are too many, and the next epoch reuses their heights.

- *Delete them.* The log only appends. A crash between the handover and the deletion needs its own recovery, and an old proof
  at a height where the new epoch has none would be taken for the new block's.
- *Put the epoch in the block header.* Ordering would have to set and check it.
- **Store blocks under height and epoch.** The handovers say which epoch to look under. Syncing one small file discards the blocks
  and the old votes at once. If that file is lost, the validator is simply back in the old epoch, with the old blocks.

## Proving an old block

The design said that the handover is the last block's proof. It did not say how a sleeper gets the thousand blocks before it.
Old commit certificates would be easy, but they are made with retired keys. So blocks are taken by hash alone, from the top down.
That fetches each block twice over a long gap, and needs no old committee at all. We also thought of having everyone sign a commit vote for the last block, so
that no format would change. It solved only the last block.

## What the paper design got wrong or left out

- **"Only executed blocks release batches"** turned out not to be needed. Once a batch's name covers its epoch, a block beyond the last can
  release only batches that no epoch can commit any more.
- We first wanted to save the change of format, and to accept only batches dated after the last block. That stops the replay of a committed batch.
  But a stored batch is signed again without a check, and who is excused from checking goes by index. After a crash, a batch that we had
  stored unchecked in the old epoch could have been signed as checked in the new.
- **A sleeper may know nobody.** After a few epochs all keys have changed, so it refuses every caller and every caller's
  handshake. Serving old epochs over the links would not reach it. Hence greetings, which need no key.
- **Who dials.** It was the lower index. Two validators in different epochs would disagree about that, and neither might dial. The order in which
  keys first appear is the same in every epoch.
- **Those who leave need not serve blocks.** A quorum signed the handover and a quorum stays, so an honest member has everything. They are needed only
  to pass the handover on.
- **Signing history again** must wait for a reader. Our first thought, to treat old signatures as missing everywhere, would have had every
  validator that refills its history ask the whole committee to sign every block since genesis.

## The pause

Simulated hosts at 799fe6f: 100 validators on the reference network, 150,000 transfers a second, one run each with seed 0
(`sim --hosts --weight 128 --seconds 16`). Every transfer was acked.

| change | handovers | longest gap between receipts | target | slowest transfer |
|---|---|---|---|---|
| parameters | 1 | 1.14 s | 3 s | 2.5 s |
| 33 members change their keys | 2 | 1.21 s | 3 s | 3.1 s |
| 6 are to change their keys, with 33 validators crashed | 2 | 2.27 s | 10 s | 11.4 s |

Most of the gap is S6 and the election: a ping, two rounds of timeouts, the election's window, a vote and a commit. We kept S6 for a
validator that never stopped, because a start without it would be a second kind of start. In the last run the network was already
short of capacity before the first handover, and carried 121,000 a second.

The simulator charges nothing for replacing the machine itself, and that hid a cost. Like any start, the new machine read the last minute's
blocks, to find the stored batches that none of them names. The old machine knows those batches, and now leaves the list. We measured
four real processes on a busy machine, at 4,000 transfers a second and 5 ms between blocks, with a change of keys after 64 s. It was one run each.

| | replacing the machine | longest gap between receipts |
|---|---|---|
| reading the blocks | 0.49 to 0.75 s | 1.34 s |
| taking the old machine's list | 0.06 to 0.15 s | 0.72 s |

The list has a trap. The executor may finish blocks that the old machine never hears of, and their batches would expire and be erased.
So the old machine leaves those blocks too.

## What we got wrong

- The commit that comes with a snapshot cannot be verified once its epoch has ended, and we stored its blocks anyway. See [the bugs](bugs/register.md).
- We reasoned that ordering needed no change but for three windows that counted from height 0. The simulator's first runs found a fourth: the root ranked above
  "no QC", so an epoch whose first election failed never started.
