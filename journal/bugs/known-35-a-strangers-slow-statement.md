# known-35: a stranger's statement of coded history is slow (open)

**Found** in [runs from outside](../../results/promise-runs.md): 67 to 125 records took 24 to 44 s.

**Cause,** by [a review](../review-of-the-index-and-the-pace.md). A page of coded history waits for peers. Each millisecond of that costs one of a stranger's 200 reads a second, so the next page waits about five times as long.

**Why it stays.** All strangers share a few threads, and a read keeps its thread while it waits. At this price one address can keep a fifth of one. With a fifth of the price, a fifth as many addresses could shut all others out.
A real fix frees the thread during the wait, which needs reads that can be suspended. We did not build that.

**Test,** expected to fail: `a_stranger_owes_no_longer_for_a_read_than_that_has_waited`. No test shows that liars can crowd out pieces of earlier deals.
