# coding-1: a repeated transfer's receipt waits for pieces (open)

**How it showed.** `sim --validators 4 --seeds 70 --wide --coded`, one of 140 coded seeds, had no new receipt for 10.7 s. Later changes have altered that seed's course.
Its age was 1 ms. After power losses, the last clients repeated transfers that had been executed, and whose chunks were coded already. Blocks went on, and no chunk was lost.

**Cause.** `code_after_ms` may be shorter than a deadline, so a receipt that a client still waits for can need peers. The simulator makes that worse than it is: its reads cannot wait,
so each try gets one round trip further and answers "behind". A real validator waits for the pages. How long that takes under such a load has not been measured.

**What would mend it.** No cut is coded until its deadlines have passed. Until then, vote an age far above `max_deadline_ahead_ms`.

**Tests.** `x2_no_cut_is_coded_while_clients_may_still_repeat_its_transfers` is marked, and so is the campaign's `coded-4`.
