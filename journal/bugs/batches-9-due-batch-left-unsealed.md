# batches-9: an author ended a step with a batch due and not sealed

**How it showed.** A script with seven validators, the rate cap of a hundred and 2 MB/s at one author stopped with "a machine left something due undone".
A node is woken again at once, so it only lost a turn of its loop. The simulator takes such a timer for a spin.

**Cause.** The author decided whether a batch was due, and then handed its excess off. A smaller batch needs less spacing (D6), so what was left could be due already.
By reading, the same happened if all that it took for a batch was past its deadline, and more waited. Both are older than the other fixes to batches.

**Fix.** It seals until it has a batch, or none is due.

**Test.** `d3_a_batch_that_becomes_due_by_a_hand_off_is_sealed_in_the_same_step`.

**Cost.** None.

**Review.** With 2 to 16 validators, we mixed transfers that expire at once or within 40 ms with sound ones, in three sizes, and lost the parcels or not. No step left anything due, and none spun.
