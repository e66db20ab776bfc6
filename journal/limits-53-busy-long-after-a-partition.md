# limits-53: long after a partition, an idle small validator called a burst busy

**How it showed.** A review of [limits-16](limits-16-overload.md) found it. Ten seconds after a partition had healed, an idle author with a slowdown over 1 took only 1,025 of 2,000 transfers that had 8 s left. It took the rest once its next batch had a quorum.

**Cause.** An author remembers the longest recent wait for a quorum (D2), and only the next batch's quorum replaced it. An idle author has no next batch.

**Fix.** The wait no longer counts once the author has had no batch waiting for 5 s. That is how long it counts under load too. An author that is behind always has a batch waiting, so nothing changes for it.

**Test.** `d2_the_long_wait_of_a_partition_does_not_keep_clients_out_after_it` asked for 800 of the burst, and now asks for all. It fails without the fix. Planted bug: `idle-author-remembers-a-partition`.

**Cost.** After 5 s of rest, an author whose peers are still slow takes its first burst as a new one would. In the first 5 s after a partition a burst can still be called busy, which P5 allows.
