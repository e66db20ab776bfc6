# stalls-5: payments wait for a replay

**Found** by the simulator's campaign: coded seed 22001388 of four had no receipt for 10.6 s at 922273b3.

**Cause.** One member was down. The other three had the same file of state damaged, and then lost power. So all began at genesis, and had to gather their chunks from pieces and replay them.

| seconds | went to |
|--:|---|
| 5.7 | an outage of the archives, which held all pieces |
| 2.0 | asking peers for copies. A ledger at genesis does not know that they are coded, and sought pieces only after a stall |
| 2 to 3 | gathering pieces, with one member dead |

**Mended.** A validator that has yet to replay seeks pieces and copies at once. With that alone on 922273b3, the seed takes the same course until the archives return, and its gap is 6.2 s.
Splitting requests for state after 2 s in place of 4 s had given 10.8 s, since nobody has that page.

**No fix exists for the rest.** A receipt needs the state. If no copy of it is left, it follows only from all blocks since the last sound checkpoint. Those may be any number, so no limit in seconds can hold.

**Tests.** `w19_a_member_that_is_back_at_genesis_asks_for_pieces_at_once` failed before. `a_start_without_any_state_reads_history_about_once` bounds the rest, and `a_start_that_replays_says_how_far_it_has_come_and_is_healthy` shows [what the operator is told](../dated-answers.md). It stands among the assumptions of the promises.
The campaign's mark has gone, since it excused any gap of 10 to 15 s.

**Cost.** Before such a replay, a chunk that has both copies and pieces may come twice.
