# verdict-2: step 4 of the upgrade advised a second signer

**Found by** a test of the upgrade from outside.

**How it showed.** While the signer of step 1 was away, `signer set-up` made a new folder, and said only to run a signer from it.

**Cause.** It took a signer that does not answer for one that does not exist.

**Fix.** It says that none has answered, and what to do in either case. It cannot refuse: no file on that machine shows the first signer, and if that is lost, the new folder has the only voting key.

**Test.** `a_set_up_that_misses_the_signer_of_step_1_does_not_advise_a_second`.

**Cost.** None.
