# limits-34: after its clock was a little ahead, a validator sealed nothing until that time came

**How it showed.** Wide seed 440, with four validators: `a change is stuck`. One member had started with a clock that was 100 s ahead, and had sealed a few batches.
Its clock was mended, and it was restarted. It then called itself ready, but told its clients "busy" for 100 s, and its declaration for an amendment never reached the log.

**Cause.** A start takes up the author's own batches, and seals the next one after the newest date among them. [outages-3](outages-3-window-full-of-tomorrow.md) left out only those that
were over a batch lifetime ahead. That is 30 s by default, and may be 300 s.

**Fix.** A true date can be at most three skews and 7 s ahead of a validator's time (T3, C5). Any batch beyond that is treated like one from tomorrow.

**Test.** `d6_an_author_whose_clock_was_less_than_a_lifetime_ahead_seals_again_at_once`.

**Cost.** None that we know of. An author may still wait for that much, which is 10 s by default.

**Review.** By reading, and by the wide seeds in [the register](../wide-seeds.md). An author can seal again later than 7 s after a commit (D8), so a true date can lie beyond the bound.
That matters only if its clock is also over 10 s behind at the restart. It then counts among the f for P6, and no client has a receipt for those transfers. We did not run that case.
