# A voter goes by its own clock

## The problem

After an outage, fewer wrong clocks than a quorum could date payments back, and so settle holds that had expired.

| bug | cause |
|---|---|
| [tally-2](bugs/tally-2-slow-clocks-after-an-outage.md) | A voter excused an old block if f+1 peers' clocks were as far behind. |
| [tally-3](bugs/tally-3-one-stopped-clock-after-a-long-outage.md) | A voter judged a block's age by the ledger's time, even while it knew that to be days behind. |
| [outages-11](bugs/outages-11-outage-of-over-a-day.md) | That stale time lasted until operators came, after any outage of over a day. |

## The options

A trial in the simulator counted the seeds of 24 that dated a block back:

| slow clocks | 5a038357 | add only the lag of the rest of a quorum | go by the own clock |
|---|--:|--:|--:|
| 2 of 4; 4 of 7 | 24; 24 | 24; 24 | 0; 0 |
| 3 of 7 | 24 | 0 | 0 |
| 1 of 4, after three days | 24 | 24 | 0 |
| 3 of 4, a quorum | 24 | 24 | 24 |

Any excuse on the peers' word fails, since the wrong clocks are those peers. The last row is [an assumption](../docs/spec/promises.md#what-all-of-them-assume).

## What we built

1. No peer's clock widens the greatest age. That alone ends tally-2.
2. V5: a block with batches must be dated near the voter's system clock. That ends tally-3. Empty blocks go on, so that a false jump of all clocks still leaves the network running, and a leader whose clock is ahead proposes only those.
3. A start believes a jump of 30 days, where it believed one. A running validator has its monotonic clock, and still believes one day.

**V5 is judged when a block arrives.** The trial judged it at the vote, so its limit had to cover the election's window and the checks, and grew without a bound on slow machines.
But what a block pays is fixed when it arrives, and a late vote is no worse than a vote that is slow on its way. So the limit need only cover the way there.
That let us cap it at five tolerances, and leave out the backoff, which liars can raise by ignoring pings. It also spares starved machines, whose checks no longer count against the block.

**Why 30 days.** A long outage looks just like a false jump, so this only moves the line. It is the longest life of a hold, and longer than any outage that we expect to end without operators. A wrong year is still beyond it.

## What it costs

- **One crash and one fast clock now stop the payments of four validators,** until the clock is right. The three that run see just what they would if the fast clock were right and the other two had stopped. That is f+1 faults, which P6 excludes.
  `t2_a_validator_with_a_fast_clock_still_votes` demanded the opposite. Its run now must pay nothing, and resume within 10 s of the correction. Its limit of 5 s still holds for the same clock without the crash, and for one that is 2.5 s fast with it.
- A quorum that starts with clocks up to 30 days ahead ends every hold, and leaves the ledger's time ahead for twice as long.
- If every block takes over 10 s to arrive, nothing is paid. With such messages, commits used to come every five to ten minutes.
- A validator of 5a038357 does not keep V5, so during a rolling upgrade it counts like a slow clock.

## What the simulator found

We ran 500 drawn seeds of four validators, 400 wide ones and 400 with `--wide clock-jumps`, and 150 of seven with `--wide clock-jumps,handovers`. Two failed, and in both the check was at fault.

One seed of seven validators, four of whose system clocks were a year ahead, had no receipt for 11.6 s. That is V5 at work, and outside P6. The check had judged a clock by the date that the validator keeps,
which ignores such a jump. It now also asks that the system clock be at most a tolerance ahead of that date.

Wide seed 120 reported a signature for a batch that was not on the disk. All had started two days ahead, which is now believed, and a liar then pushed a batch of the true date into a new epoch.
It had expired before that epoch's root, so the validator rightly signed without storing it. The check excused such batches only from the epoch's first commit on, and now does from its root.
