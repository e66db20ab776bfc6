# epochs-27: a validator forgets its turn at maintenance when it restarts (open)

**How it shows.** By reading C10, and in a script. An operator is told "safe", and has 60 s to stop its validator. If that crashes, comes back and is whole within that time, it tells the next asker that it stays.
Both operators may then act. Of four members two are down, so payments stop until one is back. If both are wiped, two copies of the history are left, and one of them may be a liar's.

**Cause.** A turn is kept only in memory.

**Why it is open.** A start cannot tell a crash from the operator's own `kill`. So a turn that outlasts a restart would make each step of a rolling restart wait for up to 90 s. We weighed that, and did not build it.

**The test** that is expected to fail is `c10_a_turn_outlasts_a_restart`.
