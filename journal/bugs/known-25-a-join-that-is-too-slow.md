# known-25: a join or an upgrade that is slower than the network does not end

**Still open.** No fix was tried. In [runs on overloaded cores](../rolling-checkpoints.md), a join stood still for two minutes.

**Cause.** Peers keep their checkpoints only briefly, and nothing for a joiner. Files that it is too slow to fetch have gone when it asks.

**Test,** expected to fail: `e14_a_join_ends_although_its_peer_is_three_times_as_fast`. It gives the joiner four rounds of answers, which are enough while the peer stands still.

**Without a test.** [An upgrade](../upgrade-by-replay.md) replays about 140,000 transfers a second on one thread, and so never catches up with a faster network. Only a test of speed could show that.
