# One definition of what a rebuild needs

**The problem.** The archiver, the review, the sweep, the rebuild and the audit each had their own idea of a complete archive. Only the rebuild's mattered, and it ran when it was too late.
Tests from outside lost acknowledged payments in five ways after `/whole` had said 200 or a stop had exited with 0: history-1, 3, 5 and 6, and disks-1.

**What we chose.** `Archive::inventory` lists what a rebuild needs and what is lacking. It asks only the archive, so an auditor can take one too. It picks the base with the same function as the rebuild.
A running validator keeps one `Standing`. Anybody adds a lack to it, and only the archiver takes one back, after it has compared everything anew and looked again.
So a shallow look cannot undo what a deep one has found. `/whole`, the stop, the deletion of coded copies and the erasing of keys all ask the standing.

| option | why not |
|---|---|
| A real rebuild as the check | It needs a second ledger in memory, and replays up to 50 times the state. A stop has 25 s. The tests and the simulator do use it, as the judge of the inventory. |
| The archiver's list of tasks, reviewed more often | It says what was sent, not what is there, and an auditor has none. |
| A file that says "archived up to H", which a wipe must check | Nothing of ours wipes. The exit status says the same. |
| Let a rebuild replay from genesis out of pieces | It needs peers, and all history. Storing a newer checkpoint mends the same loss in seconds. |

**An outage is no lack.** It fails a stop and holds deletions back. It does not hold back a vote, and a data folder with every chunk stays whole.

**Wrong guesses.**

- We first ended "whole" for any lack. A fault test showed a member that had fetched all history, beside an archive that took nothing, and that never counted as a copy. Peers now count such a member. Its own `/whole` still says what is wrong.
- The archiver's check first waited for every earlier task. Seed 20 of the replica's ordeal had an ending with a lasting flaw, so a mended lack was never taken back. The check now waits for one try of an object that does not read back.
- The first run on real processes lost everything after stops with status 0. The test had closed their input, which was one more way to exit with 0 without archiving.
- That an archive rebuilds the state is not enough for a stop. A newer base can hide a lost chunk that only the write log could make again, and a coded chunk's local copy may be all that is left of it. A stop now fails for the first, and archives the second.

**Cost.** An inventory takes about ten requests, two more for each of the newest 16 handovers, and a listing for each group of cuts that the base or its chunks lie in. No format has changed.

**The simulator** ends every seed that has archives with a drill. Each whole member's archive loses objects of one kind. Once the member is whole again, a real rebuild must reach its seal.
It then loses more, and stops while a read fails. If that stop is clean, a rebuild must reach its last signed block.
With the inventory made blind to the base, 3 of 5 coded seeds fail it. Its first form took a review for ended after 3 s, and so failed wide seeds 32000008, 32000102, 32000104 and 32000173 of four validators.
In their replays the accused member's review ended after 3.3 to 3.5 s, and the rebuild then worked. The drill now waits for the review's ticket, as a peer's turn does.
