# A catch-up that yields to live traffic

## The problem

On real hosts, 10 of 32 validators lost power for 15 s (`results/many-hosts/32-validators/5dbe6bc-power-loss.json` at 77cd891).
p99 was 1.4 s late in the outage, and 3.0 s after they came back. Those that had stayed authored for all clients
and now pushed to everyone again, about 110 MB/s each. On top of that they served their whole budget of 64 MB/s.

The simulator had never shown this, because it gave pushes and served batches a bandwidth each. The situation
`third-returns` (9644cc1) gives them one uplink, of 120 to 150 MB/s. We chose that range after trying others, as one
that the old rule fails clearly and that leaves the slowest machine some room. The others are below too.

## Two ways to yield

Both tell a backlog from fresh batches, serve the fresh first, and keep a floor for the backlog. Above the floor it gets:

- **what our own pushes leave of the budget** (7bccb9a, removed), or
- **all that is left, unless a batch of our own was just certified late** (f477752).

The worst p99 of any 5 s from the return, and the time until all were ready. One run for each figure.

| validators, uplinks in MB/s, seed | before | by our pushes | by lateness |
|---|---|---|---|
| 31, 120 to 150, 0 | 7.6 s; 16 s | 1.7 s; 38 s | 1.8 s; 22 s |
| 31, 120 to 150, 1 | 9.0 s; 17 s | 1.8 s; 39 s | 1.8 s; 24 s |
| 31, 115 to 150, 0 | 9.0 s; 17 s | 1.9 s; 38 s | **2.1 s**; 24 s |
| 100, 135 to 170, 0 | 3.0 s; 14 s | | **2.06 s**; 19 s |
| 100, 120 to 150, 0 | | | **9.2 s**; 39 s |
| 100, 115 to 150, 0 | 16 s; 20 s | | |
| 16 and only one returns, 115 to 150, 0 | 0.9 s; 7.7 s | | 0.9 s; 7.3 s |

The load ends 30 s after the return, and the first way finished only after that. It holds fast machines back with
the slow, and knows nothing of what a machine can send. It also fetched 1.3 times what was missing. Lateness won.
With 31 validators, seeds 0 to 4 of the situation pass, at 1.84 s and 24 s at worst.

With 100 validators the target is **missed**, narrowly or by far. At 120 to 150 MB/s it is missed even when every server is held to
1.7 MB/s all the time (2.9 s), and then nobody catches up until the load ends. One
simulated transfer stands for 128, so an author's traffic is much lumpier than it would be, and the simulator's clients try
dead validators again. We cannot say how much of the miss is due to that.

## What it took besides

- **A low floor.** We began with 16 MB/s, which with its pushes is more than the slowest machine can send: 2.7 s in the
  third row. With 4 MB/s it was 2.1 s, as with 8. New batches are pushed to those who catch up, so any floor gains on the network.
- **Patient askers.** Without the longer wait of D13, askers gave up on slow servers and fetched 1.35 times what they lacked.
- **Half as much asked of one peer.** A third of the peers could hold all that an asker may ask for, and slow ones end up
  holding the most. With the floor at 16 MB/s, halving it took the third row from 5.7 s to 2.7 s. It also leaves liars who trickle
  only half of an asker's requests.
- **The floor comes first,** or liars could starve a backlog by asking for fresh batches. And a batch is fresh for 3 s from
  its commit, or they could have what they withhold ordered late, and served at the floor.

A margin of 100 ms instead of 150 gave 1.8 s in the third row, and took 28 s. We kept 150 because real hosts spend longer on
checks and syncs than the simulator does. If every server is late all the time, a third that missed 15 s needs about 70 s.

## What review found

- The *asker* still told a backlog by its date alone, so a liar's batch that was ordered late cost 5.1 s for each silent signer, instead of 0.8. It now goes by the block too.
- Liars who ask for fresh batches could hold a lone validator's catch-up to the floor. While a server's own batches are prompt, backlogs are now sure of half of its budget.

The table is from before both. At 489cae7 two of the five seeds with 31 validators fail, at 2.4 s. We tried undoing each of those fixes, a margin of
110 ms, and yielding for twice as long. Seed 1 failed with all four (2.2 to 2.6 s), and the shorter margin was the best, with one failure. So neither fix is
the cause, and we have not found what is: the situation never had more than 0.2 s to spare. We kept the constants rather than fit them to five seeds.

On real hosts [another bug](slowest-voter.md) hid whatever this gained.

## What we looked at and left

These are from reading the code; we measured none of them.

- A restarted validator is ready only once it has executed a block newer than its start, so it has its whole backlog before it takes clients.
- Checkers are drawn from the first quorum to sign, so one that has returned and is slow drops out by itself.
- A helper that lags fills its own window (D4) and then declines, which costs a forwarder one round trip.

Those that catch up send almost nothing. They could author for the others, or pass the backlog on among themselves, and
either would relieve the slowest machines more than yielding can. We built neither.
