# storage-21: after a start with unreadable batches, execution went at two blocks a second

**Seen** in the simulator, after a restore that mixed files of two ages: a validator was not whole after 90 s. It came with the fix of outages-2.

**Cause.** The late read of the validator's own log ended the fetch of every batch that the index listed, even if it was lost or out of reach.
The executor then missed them one block at a time, and paused for half a second each time.

**Fix.** A fetch ends only if the batch's header can be read. While the archive is out of reach the read is repeated, and peers supply the batches meanwhile.

**Test:** `w12_a_late_read_of_the_log_vouches_for_no_batch_that_is_lost_or_out_of_reach`.

**Cost:** one small read for each batch, after such a start.
