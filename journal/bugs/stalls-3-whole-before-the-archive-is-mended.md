# stalls-3: a validator was whole before its archive's spoiled chunk was replaced

**Found** by the simulator's campaign at 922273b3: wide seed 22001801 of four. A member said `whole`, and a rebuild from its archive gave height 0.

**Cause.** Repair fetched a spoiled chunk from peers, and dropped its doubt at once. The archiver replaced the object at its next survey, a second or more later. A listing shows nothing wrong meanwhile.

**Fix.** The chunk is noted as a lack of the archive before its doubt goes. Only the archiver takes that back.

**Test.** `a6_a_spoiled_chunk_that_peers_have_supplied_is_lacking_until_it_is_archived_again` failed before. Another change had altered the seed's course by then.

**Cost.** Such a repair takes about a second longer to count.

**Seed 22000400 of seven** was a fault of the check. Its validator 4 had left the committee, and fell behind as leavers do. The drill now blames only members for not getting whole, and still rebuilds every leaver that says that it is.
