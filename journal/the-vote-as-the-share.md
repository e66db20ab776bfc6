# Should a vote stand for a share?

## The question

A block could order batches that have no certificate yet, and voters could wait until they have synced them. A model put that 80 ms ahead of statements, if the leader proposes a batch as soon as it has it.
But votes would then wait for repair. If 33 authors push a burst of 27 MB to just 34 honest peers, the other 33 must fetch it within the long timeout of 2.25 s, or an honest leader falls.

## The measurement

    tidewater-lab sim --validators 100 --seeds 0 --hosts --weight 96 --seconds 8 --rate 50000 --burst 5:0.32:10.2 --faults faults/withhold.toml

We moved the fault to second 0. The burst is every author's cap for 0.32 s, of which the liars have 27 MB. It is one run, on hosts that are otherwise half idle.

The burst's second had a p99 of 1.8 s, and the longest wait was 2.2 s. About half a second of that comes before the block, so repair took up to about 1.7 s.
That is an estimate, and may be low: clients leave a validator that is behind. The simulator also has no slow start, and a repair lane is usually idle.

We then measured it. The simulator's `repair` row is the longest time from seeing a block to having synced its batches. With `--cores 8 --weight 50` and intervals of 160 and 80 ms,
38 validators had to fetch. They took 0.64 to **1.15 s,** so the estimate was high, and B passes in the simulator.
Slow start is still missing. One connection's 0.8 MB needs six round trips from a cold window, which is 1.2 s at 200 ms. That would use up the margin.

## The verdict: not built

It passes narrowly at best, and does not clearly win.

- It needs 67 checkers for each batch, not 40. On crowded hosts [a mere 0.09 more cores](slow-signers.md) ate a gain of 40 ms, and added 260 ms to the p99.
- Liars can switch the early proposals off, and with them the whole gain.
- A lying leader gets 1.5 s more, which about triples the odds of breaking P6.
