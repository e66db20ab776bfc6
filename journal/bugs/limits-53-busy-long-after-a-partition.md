# limits-53: long after a partition, an idle small validator called a burst busy

**How it showed.** A review of [limits-16](limits-16-overload.md) found it. Ten seconds after a partition had healed, an idle author with a slowdown over 1 took only 1,025 of 2,000 transfers that had 8 s left. It took the rest once its next batch had a quorum.

**Cause.** An author remembers the longest recent wait for a quorum (D2), and only the next batch's quorum replaced it. An idle author has no next batch.

**Fix.** The wait no longer counts once the author has had no batch waiting for 5 s. That is how long it counts under load too. An author whose peers are behind with their checks has a batch waiting, so nothing changes for it.

**Test.** `d2_the_long_wait_of_a_partition_does_not_keep_clients_out_after_it` asked for 800 of the burst, and now asks for all. It fails without the fix. Planted bug: `idle-author-remembers-a-partition`.

**Cost.** After 5 s of rest, an author whose peers are still slow takes its first burst as a new one would. In the first 5 s after a partition a burst can still be called busy, which P5 allows.

**Review.** An author also forgets the wait if its batches have their quorums and D4 keeps it from sealing for 5 s. Only the other limits of D2 then refuse its clients.
That did not bring back the collapse of limits-16. We ran that overload on one vCPU, at 9,000 a second and twice at 13,000, with a build that applied both the old rule and the new.
They agreed on each of 344,914 transfers, of which they refused half. The longest gap was 3.7 s.

**Later runs.** With 16 validators on two vCPUs, the overload's goodput (`git show 57083689:results/faults/16-validators-cbbf6b0.md`) was 80 to 113% of capacity before the fixes of campaign-29 and limits-53, and 55 to 97% with both, in three runs each. We do not know whether they are the cause.
