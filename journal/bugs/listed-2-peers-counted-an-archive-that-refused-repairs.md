# listed-2: peers counted on a member whose archive refused repairs

**Found by** the simulator's drill of rebuilds, in recovering seed 5447.

**How it showed.** A member's `/whole` said 503, since its archive lacked what a rebuild needs. Its peers counted it as whole, and could give a turn for a wipe on its word. The drill was then changed to skip such members.

**Cause.** An exception: if the archive took nothing and the data folder had every chunk, the lack was not told to peers.

**Fix.** The exception is deleted, with the flag behind it. The drill judges every member that calls itself whole again.

**Tests.** `a6_peers_do_not_count_on_a_member_whose_archive_lacks_a_seal_and_takes_none`, and the drill.

**Cost.** While the archives of over f members lack something and also take nothing, nobody gets a turn at maintenance. Payments go on.
