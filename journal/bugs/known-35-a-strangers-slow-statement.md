# known-35: a stranger's statement of coded history is slow

**Still open.** No fix was tried. In [runs from outside](../../results/promise-runs.md), 67 to 125 records took 24 to 44 s.

**Cause,** by [a review](../review-of-the-index-and-the-pace.md). A page of coded history waits for peers. Each millisecond of that costs one of a stranger's 200 reads a second, so the next page waits about five times as long.

**No test,** so the README has it among its limits. We held one page's read of the disk for 3 s on a lone validator, in place of the peers. The stranger's next page came at once, and we have not found why.
Nor does a test show that liars can crowd out pieces of earlier deals.
