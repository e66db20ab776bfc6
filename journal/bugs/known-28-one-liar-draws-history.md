# known-28: among four, one liar draws history at full rate without end

**Still open.** No fix was tried. Found by reading [the design](../every-movement.md#liars-that-draw-history).

**Cause.** Two peers may draw at their full rate for ever, so that a refill is never slowed. Among four that rate is 150 MB/s. The server does not remember what a peer has already had.

**Test,** expected to fail: `c4_one_liar_among_four_soon_draws_little`. In virtual time, a peer asks for the same 8 MiB every 60 ms. After 20 minutes it still gets all of it, which is 133 MiB/s.
