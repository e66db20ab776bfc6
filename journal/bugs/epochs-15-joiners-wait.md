# epochs-15, epochs-16: the wait between two joins began at the wrong starts, and ended at a handover

**How it showed.** By reading the fix of epochs-2.
- epochs-15: a validator that was stopped for long after a join, before its first own snapshot, took its next start for a join too. It then replayed all that it had missed, for as long as its lag shrank at all.
- epochs-16: a handover ended the wait, so a slow starter could join again after each one.

**Cause.** A start counted as a join whenever its snapshot was a peer's. And the wait was not in what one epoch's validator leaves to the next.

**Fix.** A start counts as a join only if nothing has been executed beyond that snapshot. The wait is carried over.

**Tests.** `only_the_first_start_from_a_peers_snapshot_counts_as_a_join`, and `a_handover_does_not_end_the_wait_between_two_joins`.

**Cost.** A validator that crashes just after a join may join once more. One that is stopped between the download and its first block still replays.

**Review.** In 24 seeds a wiped validator came back, with a lead of 2 s for joins, and was crashed or cut off again at each of three handovers. All held.
