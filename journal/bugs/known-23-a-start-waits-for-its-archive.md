# known-23: a start waited for its archive, although peers could help

**Found** by [a review](../review-of-repair.md), in the simulator.

**How it showed.** A validator without checkpoints had no link while one object of its archive hung.

**Cause.** A start reads the archive before it opens its links: for an accepted loss, a rebuild, a lost handover, a checkpoint or a replay. Each request had a timeout of 30 s, and nothing bounded their sum.
Making the validator's folder on a mount had no timeout at all. There was an opposite fault too. If all had rebuilt while their archives were away, nobody looked again, and they stayed in `starting`.

**Fix.** All those requests share one patience: 1 s of waiting, or 10 s in a rebuild. Then the archive counts as out of reach, and the validator turns to its peers.
Repair leaves the archive alone meanwhile, since one request could hold a join up for 30 s. If the validator stands still for 20 s before it has caught up, it restarts once the archive answers. That start has no limit.

**What we did not choose.** Always asking peers first would add 20 s to every rebuild of a whole network. A limit on the start's own time would count the loading of state against the archive.

**Tests.** `a_start_without_checkpoints_asks_its_peers_while_its_archive_hangs` lost its mark. `slow_archives.rs` has the way back, and `a_server_that_is_only_slow_uses_up_the_patience_until_that_is_lifted` the sum.
The timeout for making the folder has no test, since that takes a mount that hangs.

**Cost.** If peers cannot help, and the archive needs more than its patience, the start takes 20 to 30 s longer. [starts-1](starts-1-a-rebuild-never-looks-again.md) added further tries.
