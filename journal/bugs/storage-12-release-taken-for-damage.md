# storage-12: a batch that was released while it was read was taken for damage

**Seen** on a sound disk, by releasing between the look-up and the read. A liar could aim for that moment, and so keep a validator from being whole.

**Cause.** The hole was punched after the index had given the place.

**Fix.** After a failed read the key is looked up again. It is damage only if the place is the same.

**Test:** `a_batch_that_is_released_while_it_is_read_is_not_taken_for_damage`. **Cost:** one more look-up after a failed read.
