# The checks at fd6ed611

Each ran once, on release programs, on a busy machine.

| check | result |
|---|---|
| the [independent check](../results/independent-check.md) | It passed, and caught 53 of 53 planted errors. |
| 91 scripts that each showed a bug at b1e7e849 | 89 pass. Two show open bugs. 20 are adapted, mostly to changed interfaces, and nine of those were seen to fail on b1e7e849 still. |
| a network, archives, outboxes and connectors' databases that the real b1e7e849 wrote | All 458 checks held, in protocol versions 5 and 6. |

Neither fault campaign ran on this code, nor did the simulator's campaign or the floods. [The cost of the fixes](cost-of-paying-once.md) is of an earlier commit.
