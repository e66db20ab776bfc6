# epochs-27: a validator forgot its turn at maintenance when it restarted

**How it showed.** By reading C10, and then on four real nodes. An operator is told "safe", and has 60 s to stop its validator. If that crashed, came back and was whole within that time, it told the next asker that it stays.
Both operators might then act. Of four members two are down, so payments stop until one is back. If both are wiped, two copies of the history are left, and one of them may be a liar's.

**Cause.** A turn was kept only in memory.

**Fix.** The turn is synced to the mark's file before the operator is told, and a start takes it up. That file needs no new room, so the operator of a full disk still gets a turn.
A stop by a signal ends the turn, and so does an empty data folder: both are what the turn was for. So a rolling restart or wipe takes no longer.

**Tests.** `c10_a_turn_outlasts_a_restart`, now on real nodes, and `c10_a_turn_ends_with_a_stop_a_wipe_or_its_time_but_not_with_a_crash`. The planted bug is `turn-forgotten-in-a-crash`.

**Cost.** After `kill -9` without a wipe, the next operator waits for up to 70 s. A turn costs one sync in 5 s while it is asked for. If the mark cannot be written, the answer is "not safe".
A validator cannot tell who has sent a signal. So if somebody else restarts it, its operator must still ask again.

**Review,** by reading only: no order of `on_turn`, a vote, a stop and a failed rename lowers the mark or makes a copy count. The test on real nodes asks more than the one that it replaced.

**A second review,** by reading only. A validator that restarts itself, for a join or for its clock, does not pass through the stop that ends a turn. Nothing was found.
