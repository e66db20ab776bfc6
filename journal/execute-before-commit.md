# Executing a block before its commit

## The problem

After a block was final, a receipt still waited about 80 ms: 25 to 35 for execution, and 55 for f+1 signatures on the results to cross the network.
A validator already knows the block two message delays earlier, when it votes.

## The design

A validator executes the block tentatively when it votes, and sends its signature on the results with its commit vote (C6, R1). A quorum of those proves
both that the block is final and what its results are. A validator that lacks a batch must still vote at once, so the old way stays as the fallback.
A receipt therefore has one of two bases.

We kept the commit vote and the signature on the results apart, as two messages sent together. One signature for both would save a check for each block,
but ordering would then depend on execution. So the number of messages did not fall, as we had first hoped.

## Both ways

100 hosts, 150,000 transfers a second, commit 3a4ac21. The loser is the code before 149b631, put back with a patch of two lines (`git show 57083689:results/many-hosts/execute-after-commit.patch`).

| | execute + sign, ms | p50 / p99 ms | cores |
|---|--:|--:|--:|
| before the commit, three runs | 24, 14, 13 | 675 to 726 / 957 to 1,001 | 1.55 to 1.59 |
| after the commit, one run (`git show 57083689:results/many-hosts/execute-after-commit.json`) | 88 | 849 / 1,092 | 1.55 |

The gain is about 75 ms, for no CPU that we can see. The rest of that gap is not the design's: in the loser's run, certificates waited 50 to 100 ms longer for a block.
When liars sign false results, the fallback is often needed, and the two stages take 40 to 100 ms again.

## What we had not foreseen

A liar can count the commit votes first, and give its client a true receipt before any honest validator has committed the block. The block is final all the same.
The simulator's read-back had assumed that some honest validator commits before any receipt exists, and failed at seed 20 with four validators.
It now waits, for at most 10 s, until one has executed the last acked position. An independent review checked that change.
