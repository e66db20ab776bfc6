# coding-1: a repeated transfer's receipt waited for pieces

**How it showed.** `sim --validators 4 --seeds 70 --wide --coded`, one of 140 coded seeds, had no new receipt for 10.7 s. Later changes have altered that seed's course.
Its age was 1 ms. After power losses, the last clients repeated transfers that had been executed, and whose chunks were coded already. Blocks went on, and no chunk was lost.

**Cause.** `code_after_ms` may be shorter than a deadline, so a receipt that a client still waits for can need peers. The simulator makes that worse than it is: its reads cannot wait,
so each try gets one round trip further and answers "behind". A real validator waits for the pages.

**Fix.** A validator keeps its copy of a coded chunk until the chunk is `max_deadline_ahead_ms` old (X4). Coding itself is not put off, so members need agree on nothing new.
**The simulator runs without this fix.** Its small stores still drop copies at once, for the reason below. So its seeds keep their course, and are harsher than the product.

**Cost.** With an age of under ten minutes, copies stay up to that long. The tests of coded history on real processes wait up to 50 s longer.

**Test.** `x4_a_copy_stays_while_clients_may_still_repeat_its_transfers`. It replaces a marked test of the ledger, which asked for the fix that lost.

## Coding later lost

We put coding off by `max_deadline_ahead_ms`, on b1e7e849. Seeds 0 to 11 of `coded-4` still held, but they dropped 181 copies in place of 997, and asked for pieces 138 times in place of 3,170.
Their faults are over before most deadlines pass, so they would hardly test deletion under faults any more. That guards against lost data, and this bug is a delay. We left the fix out: it needs coded seeds that first run for a deadline's length.

## On real processes

We coded 3,000 transfers whose deadlines were over four minutes ahead, killed every validator, and started only a quorum. Thirty clients then repeated all of them at once.
Among 4 and among 7, the first receipt came within 0.9 s of the start, and the last within 1.7 s. That was one run each, on loopback. We have no such figure for distant members.

The one seed that the campaign's mark excused is [another bug](stalls-5-a-replay-from-pieces.md).
