# Review of coded history

An independent review read all of its code, and tried to lose a chunk. With at most f faulty members, no way was found.

One invariant carries most of the weight: an honest member always has its copy or its own pieces. A member that is outside a step's quorum has deleted nothing. So the single spare piece of some
committee sizes is less tight than it looks: it counts f+1 honest members, and there are 2f+1.

## Findings

1. **Two recovery steps told operators to discard pieces.** After the loss of all data folders, a member that lagged was to get "a copy of the furthest archive". If 15 of 16 did that in place of their own, seven pieces would be left.
   And a backup that copies `pieces` before `chunks` can miss both. Both steps are rewritten.
2. **Copies went under a handover that could still be undone.** A handover that no archive has is lost with the data folders. If it was the vote, the restored network knows nothing of pieces, and never seeks them.
   If it brought newcomers, the pieces are with machines that are no longer members. A test dropped two chunks in that state. Now the sweep waits until a rebuild would reach that epoch, as the erasing of a retired key does (A5).
3. **A member whose archive had gone did not take its word back,** though X3 says so. While a review was owed, it declared nothing at all. An outage keeps a review open, and so does a refill of over 1,024 chunks.
   The next step would have voided the old declaration, but none comes while an amendment is pending, which is just when it counts. "Does not know" is no longer an answer: it declares no cuts.
4. **Signers of the vote read only "Set code_after_ms to N".** They are now told that it deletes, for good.
5. **An honest newcomer declared pieces that it lacked.** New pieces of all coded cuts were left to a review, which knows only the cuts in the table. In a catch-up the table lags.
   Its copy stayed, so nothing was lost. On reading, this seemed too rare to matter. Then four seeds met it.
6. **A silent liar could stop coding.** A step was taken only on a declaration. If a move completed its quorum, the honest members had all declared already. A handover now voids the open step.
7. After an outage of most archives, repair asked for pieces only every 32 s, because empty answers counted as endless delays in the median.

## The campaign

Of 5,050 coded seeds at 576df9c0, 12 failed. None lost a chunk.

| validators, seed | cause |
|---|---|
| 2, 21000025; 4, 21000452 and 21000784; 7, 21000417 | finding 5. They hold with its fix, and fail with only that undone. |
| 4, 21002726 | finding 6 |
| 4, 21001475 | finding 7. Seed 21000758 of 7 looks alike, but its course changed before that was shown. |
| 4, 21001452 | the check, it seems. If one task stored a copy, then its pieces, and dropped it, the deletion was judged at the first write. It is now judged at the last, and the seed holds. |
| 4, 21002197 and 21002234; 7, 21000029 | waits of 10 to 27 s, with no proven cause. Two have blocks 2 s apart, and one stalls in a handover. They hold now, but only their course has changed. |
| 10, 21000145 | **It still fails,** now with 19.7 s. Ordering stalls on small hosts once three liars begin to read old blocks, which make 78% of all bytes. It holds without `small-hosts`, and without coding. |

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
