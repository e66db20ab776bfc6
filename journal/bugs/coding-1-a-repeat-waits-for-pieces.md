# coding-1: a repeated transfer's receipt waits for pieces (open)

**How it showed.** `sim --validators 4 --seeds 70 --wide --coded`, one of 140 coded seeds, had no new receipt for 10.7 s. Later changes have altered that seed's course.
Its age was 1 ms. After power losses, the last clients repeated transfers that had been executed, and whose chunks were coded already. Blocks went on, and no chunk was lost.

**Cause.** `code_after_ms` may be shorter than a deadline, so a receipt that a client still waits for can need peers. The simulator makes that worse than it is: its reads cannot wait,
so each try gets one round trip further and answers "behind". A real validator waits for the pages. How long that takes under such a load has not been measured.

**What would mend it.** No cut is coded until its deadlines have passed. Until then, vote an age far above `max_deadline_ahead_ms`.

**Tests.** `x2_no_cut_is_coded_while_clients_may_still_repeat_its_transfers` is marked, and so is the campaign's `coded-4`.

## A trial of that fix

We put coding off by `max_deadline_ahead_ms`, on b1e7e849. Seeds 0 to 11 of `coded-4` still held, but they dropped 181 copies in place of 997, and asked for pieces 138 times in place of 3,170.
Their faults are over before most deadlines pass, so they would hardly test deletion under faults any more. That guards against lost data, and this bug is a delay. We left the fix out: it needs coded seeds that first run for a deadline's length.

The one seed that the campaign's mark excused at 52f5ae93, 22001388, looks like another bug. One member was down, and the other three lost power after damage to every disk, during an outage of their archives.
They answered "behind" to new transfers too, until they restarted themselves 10 s later. We traced it no further.
