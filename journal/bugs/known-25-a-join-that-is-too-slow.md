# known-25: a join that is slower than the network does not end (open)

**Found** in [runs on overloaded cores](../rolling-checkpoints.md), where a join stood still for two minutes.

**Cause.** Peers keep their checkpoints only briefly, and nothing for a joiner. Files that it is too slow to fetch have gone when it asks.

**Now it says so.** If what it lacks has reached no new low for 60 s, it logs an error, and `/ready` answers `too slow:`. It goes on trying, and ends once the load falls.

**Why peers do not keep a checkpoint for it.** The download would end, but the validator would be no nearer. A transfer adds under 200 bytes to the checkpoints, and more than that to the log.
So one that cannot fetch state as fast as it changes cannot fetch the log either, and would only join again. A liar could also make every peer keep a second copy of the state. We reasoned this, and did not build it.

**The upgrade** from an earlier format was listed here too. It always ends, since each run converts only what is there, and the old validators halt at the handover.
The fault was another: `--declare-ready` declared after one run, however much had been added meanwhile, and payments then waited for that rest. It now repeats until a run takes under a minute, or is no shorter than the one before. If such a run takes over ten minutes, it refuses.

**Tests.** `e14_a_join_ends_although_its_peer_is_three_times_as_fast` stays marked. `e14_a_join_that_comes_no_closer_says_so_and_ends_once_its_peer_slows_down` is new.
`a_member_declares_only_once_its_conversion_has_caught_up` tests that rule with made-up times.
