# known-28: among four, one liar drew history at full rate without end

Found by reading [the design](../every-movement.md#liars-that-draw-history).

**Cause.** Two peers could draw at their full rate for ever, so that a refill is never slowed. Among four that rate is 150 MB/s. The server could not tell a refill from a loop.

**Fix.** A refill ends, since it takes each file once. So a peer gets 16 MB/s once it has drawn its ten minutes' worth and twice the size of all files that were ever served.
That size comes from the 1,024 files with the lowest hashes. A list of recent files lost on paper: a liar would loop over one file more than it holds.

**Tests.** `c4_one_liar_among_four_soon_draws_little`, which was marked, and `c4_a_long_history_comes_at_the_full_rate_but_not_again_and_again`.

**Cost.** A member that takes a long history from one peer for the third time, without a restart of that peer, gets 16 MB/s from it. A liar can still take all history twice after each of our starts.
