# turncoat-3: one liar made a chosen validator refuse its clients

**Found by** a test with a lying validator, from outside.

**How it showed.** A liar sent its batches to one peer 0.5 s late. That peer answered "behind" to 86 to 97% of payments.

**Cause.** A missing batch gets a grace of 300 ms while its author's older ones come (D12). But a validator that executed 200 ms after most was behind (C5).

**Fix.** Those 200 ms count only from the executor's last wait for a batch.
It was not enough to excuse the validator just while it waits. Once the batch has come, the block is already 300 ms old, so clients would be refused for as long as it takes to execute. Under load that is much of the time.
Flow control keeps the old measure. Otherwise the same liar could make the victim count those 300 ms as a queue, and grant less (D2).

**Test.** `c5_a_wait_for_a_batch_does_not_make_a_validator_slower_than_most`. With real processes the victim took 91 of 91 payments.

**Cost.** The victim's clients now wait about 300 ms longer, where they were sent elsewhere. A validator whose own link is slow keeps its clients until it counts as slow (D21), or lags by 3 s.
