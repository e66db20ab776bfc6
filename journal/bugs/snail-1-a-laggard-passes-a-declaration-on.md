# snail-1: a laggard passed a newcomer's declaration on, and payments stopped

A test of [long lags](../a-lag-without-a-wall.md) from outside found it.

**How it showed.** One of four members had lost its machine, and moved to a clean one while a survivor lagged by half a minute. The epoch ended, and no receipt came for over 10 s. a2ceeff6 stops there too, but C13 was to prevent it.

**Cause.** Each member counted as laggards only the peers that had asked it how far it had executed, and so never itself. A guest sends its declaration to every member. Those that kept up held it back, and the laggard put it in a batch.

**Fix.** A member that lags counts itself. The tests of C13 had changed only a member's own keys, whose declaration nobody else passes on.

**Test.** `c13_a_laggard_counts_itself_when_it_is_asked_to_pass_a_declaration_on`.

With [snail-3](snail-3-a-change-of-keys-waits-without-a-bound.md) fixed too, the case that showed it has a longest gap of 5.1 s, where it had over 27 s.

**Cost.** None beyond C13's: the newcomer waits for up to 20 s.

**Since then** [a laggard signs a handover without executing](laggard-1-a-handover-waits-for-a-laggards-executor.md), so nobody holds a declaration back. That rule's test went with it.
