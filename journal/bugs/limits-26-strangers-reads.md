# limits-26: two addresses could hold up all strangers' reads

**How it showed.** By reading, and in [an earlier run](../charging-for-work.md), where other strangers waited 6.9 s for a page from the archive. The other half of this bug, the uncharged refusals, is ports-4.

**Cause.** One stranger may run two reads at once, and all together could run four. Every other shared limit is eight times one stranger's.

**Fix.** All strangers together may run 16. A page of the log also ends after 4 MiB of batches (ports-7).

**Test.** `strangers_whose_reads_hang_hold_up_no_other_until_they_have_eight_addresses`, which fails without the fix.

**Cost.** Up to twelve more threads. Eight addresses can still hold up other strangers, as they can with calls.
