# Taking up the archive at any time

## The problem

Four recoveries halted although complete archives held everything: [strain-1](bugs/strain-1-an-archive-ahead-only-in-votes.md), [strain-2](bugs/strain-2-a-stop-hides-a-better-ending.md),
[strain-3](bugs/strain-3-a-late-archive-after-a-vote.md) and the rest of [tally-1](bugs/tally-1-a-restored-folder-ignores-its-archive.md). The manual then led operators to `accept-loss`.

They had one root. A start decided once whether its archive had anything to add, and a running validator guessed by heights. Each earlier bug had added a case:
a start that passed the archive over, one that missed it, a folder behind its mark, and a start that asked the signer whether to refill "now", "later" or "never".

## The options

| option | verdict |
|---|---|
| One more comparison for each bug: ranks of votes, sets of batches | Not built. It would be a second description of what a rebuild takes. Where the two differ, the validator either halts or restarts for ever. |
| Hand blocks and batches from an ending to the running validator | Not built. Votes, seals and checkpoints need a start anyway, so this would be a second path for a part of the cases. |
| Take up the archive at every start | Not built. It cannot help if the archive comes late, and every ordinary restart would read an ending. |
| Restart once after every standstill | Not built. All members would restart whenever a quorum is lacking. |
| Run the rebuild's own code without writing, whenever execution stands still | Chosen. Up to its first write, a trial and a real rebuild are the same. |

The trial asks nothing about marks, readiness or how the start went. `Refill`, `is_in_reserve`, `may_be_restored`, `has_missed_archive` and `leads_further` are gone. One flag is left, for a start that did not wait for a slow archive, since that may have skipped a replay too.

An uncommitted batch is no reason for a start, since it may have expired. It becomes one when a peer shows a block that names it.
A trial that finds nothing is repeated only when the archive's listing or the folder's last commit has changed. So a halted network costs each member three listings every 10 s.

## Votes

The other half was to let no stop hide a better ending. The stop could have copied the older ending's votes into its own. But archives exist in which the harm is done, so the reader joins all endings instead.
The folder gets every voted block that is not final, and one record with the highest certificate of each kind.

## Accepted losses

A restored archive may hold blocks that a loss has undone, and in the loss's own epoch nothing contradicts them. So nothing was taken up there. Comparing the archive's record of the loss would not do, because a running validator puts its record into any archive.
Now each object is judged by itself: it counts if it has a block that is dated after the acceptance. That is the assumption about clocks that H12 makes already. A record of b1e7e849 has no date, so there it is still left to `accept-loss`.
For the same reason only the furthest of the older endings gives votes: `--drop-incomplete` may have given up those of the others.

## Wrong guesses

- **That the furthest record would do.** Our first version appended the record with the highest certificates. Seed 198 of the first 200 recovering seeds found a folder that had since given up round 4, and got a record that had given up only round 2.
  The fence and the signer would have kept that safe, but a start must not take a promise back. The rules are now joined too.
- **That reading every ending costs little.** The script that found strain-1 stops a network 60 times without a cut. A trial then verified the same commits in each ending, and on a starved core the restart came after 65 s.
  A trial now ends at its first find, and no commit is verified or stored twice.
- **That an ending below the last cut has nothing to add.** One seed in 700, number 2023, halted. Two restored members caught up from a peer, to a block that made a cut. Their endings were a block lower, and held the certificate that their marks needed.
  Endings now count from 1,024 blocks before the last cut.
- **That a block's timestamp is its date.** A test from outside had set the ledger's time an hour ahead. Undone blocks then seemed to be from after the acceptance, and a waiting member took all 20 undone payments back out of its archive.
  Dates are compared now, also where a start judges a backup.
- **That a folder which has a seal has its cuts.** Peers send their newest seal to a validator that is far behind, and the rebuild then skipped the archive's. We found that by reading.
- **That a further seal is always welcome.** Now that a healthy validator looks too, the seal of an undone log would have stopped it as forked. A seal that contradicts the folder is passed over.

## Checks

The simulator has [recovering seeds](../lab/simulator/README.md#recoveries). They found two of the wrong guesses above. After those fixes, none failed among 900 of four validators, nor among 100 wide seeds.
Before the second, 340 with two, five or seven validators and 60 coded seeds had held.
The scripts that found strain-1 and strain-3 pass on two cores.

## What is left

A quorum that needs its archives still waits 20 s first. That time is the peers' chance, and a shorter one would restart validators during a mere election.
