# drills-3: with coded history, members without a checkpoint halted for good

**Found** by a test of the operators' procedures from outside.

**How it showed.** All four lost the same file of state, in their folders and archives, and then restarted. Each stayed at height 0, although every piece of history was there.

**Cause.** A validator learned of coding only from its ledger. At genesis that knows of no vote, so nobody asked for pieces or served its own.
Two more waits lay behind that. The restart for a replay waited until history was whole, which the lost state prevented. And reviews rested during a join, even one that could never end.

**Fix.** The newest handover now says whether history may be coded. A validator that is behind it asks everybody for any pieces, and serves those that its archive lists.
The replay waits only for chunks and the write log. Reviews go on once a join has stood still for 20 s.

**Test.** `w19_members_without_any_checkpoint_replay_coded_history_from_their_pieces`, on real processes, did not end before.

**Cost.** Such a recovery makes every chunk again, so each archive needs room for all history until it has been replayed.
