# payback-5: `verify --received` passed an undone proof until it knew a later handover

**Found by** a test of the fix of [twice-4](twice-4-a-proof-that-a-loss-has-undone.md).

**How it showed.** After an accepted loss, it exited with 0 on a machine that had not fetched the next handover, or before there was one.

**Cause.** It asked the validators only if the signers were known to have retired.

**Fix.** It asks whenever the option is given.

**Test.** `a_kept_proof_counts_only_if_the_log_still_has_each_of_its_blocks`.

**Cost.** `--received` never works offline. Without it, `verify` stays offline, and so cannot know of a loss until it has a later handover.
