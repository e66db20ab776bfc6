# known-23: a start that must replay waits for its archive

**Still open.** No fix was tried. [A review](../review-of-repair.md) met it in the simulator.

**Cause.** A validator without a checkpoint replays before it opens its links, unless the replay is over 2 GiB. So a slow archive holds it up, although its peers have everything.

**Test,** expected to fail: `a_start_without_checkpoints_asks_its_peers_while_its_archive_hangs`. With a sound archive, the same validator has its links within the test's 3 s.

**What did not show it.** Three of four lost their checkpoints and started on empty mount points, while the fourth kept all. At least one of them was ready within 10 s: a read that fails at once is left to peers.
