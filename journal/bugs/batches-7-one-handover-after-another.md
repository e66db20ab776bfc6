# batches-7: key changes under load caused one handover after another, and each threw the work in flight away

**How it showed.** 100 simulated validators on half a core each changed their keys, with a `key_change_interval_ms` of 4 s. That took 20 handovers. 316 of 8,721 transfers expired, and one waited 26 s.

**Cause.** The first change that was ready ended the epoch. The others' declarations then waited behind all that was carried over, which included every parcel twice and transfers that had been executed.

**Fix.** A change that is ready waits for the pending ones, for at most 5 s and eight batch intervals (G11). Declarations have their own turn in the queue. Only its sender carries a parcel over,
what is in the log already is dropped, and the most urgent transfers go first. The same run now has 2 handovers, acks every transfer, and keeps P6. Its longest wait is 15 s.

**Tests.** `g11_a_change_that_is_ready_waits_for_the_others_but_only_for_a_few_seconds`, and the last three scripts in dissemination's `epochs.rs`. `h4_only_transfers_that_are_not_in_the_log_are_carried_over` is among the replica's tests.

**Cost.** A pending change that never becomes ready delays every other by that wait. If a parcel's sender crashes at the handover, its clients must send those transfers again.

**Tried.** A wait of 5 s alone, with the carried transfers in the order of their batches' hashes, left 4 handovers and a wait of 30 s. We did not keep what `Checkers` has learnt, since indices change.
The run with 100 real processes was not repeated.
