# listed-2: peers counted on a member whose archive refused repairs

**Found by** the simulator's drill of rebuilds, in recovering seed 5447.

**How it showed.** A member's `/whole` said 503, since its archive lacked what a rebuild needs. Its peers counted it as whole, and could give a turn for a wipe on its word. The drill was then changed to skip such members.

**Cause.** An exception: if the archive took nothing and the data folder had every chunk, the lack was not told to peers.

**Fix.** The exception is deleted, with the flag behind it. The drill judges every member that calls itself whole again.

**Tests.** `a6_peers_do_not_count_on_a_member_whose_archive_lacks_a_seal_and_takes_none`, and the drill.

**Cost.** While the archives of over f members lack something and also take nothing, nobody gets a turn at maintenance. Payments go on.

`w16_history_is_fetched_for_a_missing_archive_but_does_not_fill_the_disk` demanded the exception. It now demands that the folder gets and serves every chunk while the archive is full, and is whole only once that takes them.

**Still open.** If the archive takes a chunk and never gives it back, the chunk stays in the data folder, `/whole` says 503, and peers count the member. We tried telling peers that too.
`w10_an_object_that_the_archive_can_never_read_is_fetched_once` then failed: it demands that such a member gets whole. One object in cold storage would end its part in every turn, with nothing that the validator could do. `a6_peers_hear_what_whole_says_of_a_copy_that_the_archive_never_gives_back` shows the difference.
