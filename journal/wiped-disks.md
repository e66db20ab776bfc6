# A wiped validator never quite stops counting as faulty

## What we believed

A validator that returns with an empty disk asks a quorum how far it has come, sits out the rounds
in which it may have signed, and catches up. Our design said that it counts among the f faulty
*until then*. After that, f others should be free to fail.

## The counter-example

We put exactly that to the model checker: one of four validators is wiped, rejoins, and then another
turns traitor. It found a fork in four seconds.

1. Block B of round 1 is certified. Only X and Y see the QC, and both commit-vote. Two votes commit nothing.
2. X is wiped. Z and W answer its handshake, and know nothing of the QC.
3. X, Z and W time out, all reporting no QC. A new chain without B is proposed and committed. X has rejoined.
4. Now W turns traitor and signs a commit vote for B. With X's forgotten vote and Y's, B is "final" too.

To see it again:

    cargo run --release -p tidewater-model -- --faults wipe-then-traitor --rounds 3 --blocks 2 --flaw forgive-old-rounds

## What could be done

- *X waits for more answers.* No help: Y may see the QC only after it has answered.
- *X signs no timeout until others have committed a block without it.* That is safe. But X cannot tell
  a wipe from a restart, and with f down and one more restarting, nobody could then commit anything.

So it is the claim that was wrong. For the rounds that it sat out, a wiped validator counts among the
f for good. The checker confirms the weaker claim: all blocks are safe while X is the only fault, and
blocks above its fence are safe even with a traitor afterwards (3,969,123 states).

In practice the forged proof is for a block below one that every up-to-date validator has already
committed, and they ignore it. It could mislead only a validator that has not yet caught up to there.

## Keeping the search small

The first model recorded every commit vote, and needed 3.5 million states for two rounds and three
blocks. A fork needs only one final block and one later QC, so each run now gives commit votes to a
single block. With restarts searched apart, the same bounds take 118,746 states.
