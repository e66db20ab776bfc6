# Review of coded history

Someone who had not written it read all of its code, and tried to lose a chunk. With at most f faulty members, no way was found.

One invariant carries most of the weight: an honest member always has its copy or its own pieces. A member that is outside a step's quorum has deleted nothing. So the single spare piece of some
committee sizes is less tight than it looks: it counts f+1 honest members, and there are 2f+1.

## Findings

1. **Two recovery steps told operators to discard pieces.** After the loss of all data folders, a member that lagged was to get "a copy of the furthest archive". If 15 of 16 did that in place of their own, seven pieces would be left.
   And a backup that copies `pieces` before `chunks` can miss both. Both steps are rewritten.
2. **Copies went under a handover that could still be undone.** A handover that no archive has is lost with the data folders. If it was the vote, the restored network knows nothing of pieces, and never seeks them.
   If it brought newcomers, the pieces are with machines that are no longer members. A test dropped two chunks in that state. Now the sweep first reads the handover from the archive.
3. **A member whose archive had gone did not take its word back,** though X3 says so. While a review was owed, it declared nothing at all. An outage keeps a review open, and so does a refill of over 1,024 chunks.
   The next step would have voided the old declaration, but none comes while an amendment is pending, which is just when it counts. "Does not know" is no longer an answer: it declares no cuts.
4. **Signers of the vote read only "Set code_after_ms to N".** They are now told that it deletes, for good.
5. New pieces were left to a review for all coded cuts, but a review knows only the cuts in the table, which can lag in a catch-up. The copy stayed, but the declaration was false. This was found by reading, and has no test of its own.

## The checks

- The simulator excused a member for ever once its archive was damaged, and that is the member most likely to declare falsely. It now compares what each validator would declare with its archive.
  The first version of that failed a seed by blaming a running process for damage done 0.1 s before. Only that one process is excused now.
- No seed voted for coding in mid-run, or called a validator stolen. Coded seeds now draw both.
- The campaign's mark on [coding-1](bugs/coding-1-a-repeat-waits-for-pieces.md) was meant for 10 to 15 s without a receipt. Its pattern also matched 100 to 150 s. It could hide no loss, which is judged first.

## What held

With real processes, once each, before the fixes. In a network of seven: a data folder from before the vote, restored beside an archive without copies; then all seven lost disk and archive in turn, each when the last was whole;
then all were killed, lost their data folders, and ran `accept-loss`. After each of these, every member served every receipt that was due.
A network that was converted from 0ee91255 coded and dropped its converted chunks, and then served and audited them. Its old archives stayed.

On the replica, as lasting tests: a log that has forgotten a step gets its copies back from the pieces, and without the vote a quorum's declarations change no byte of an archive.
Only `drop_copies` deletes from an archive, and it needs a duty that only the vote gives.

## What is left

- No validator compares its pieces' root with the quorum's once a step is agreed. One whose coder is wrong in the same way twice is faulty, and does not know it.
- Liars can fill the room that a reader has for pieces that their senders were not dealt. So pieces of earlier deals are sure to be usable only by `audit --pieces`. W19 now says no more than that.
- `accept-loss` is not in the simulator. Buckets, and pieces of full-sized chunks on real links, were not tried.
