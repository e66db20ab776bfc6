# readers-5: a follower that was stuck looked like a quiet wallet

**Found** by a test of readers from outside.

**How it showed.** With a full disk under the handovers, a clock 25 s ahead, or another currency's checkpoint, five followers showed no credit and no error in 45 s.

**Cause.** They passed over every error but a refused pass.

**Fix.** In all three SDKs, a follower ends on what waiting cannot mend: unsaved handovers, a forgery, or a count that has fallen. It logs any other failure every 15 s for as long as that lasts, and the commands print those warnings. It does not end then, since a program that follows must outlast an outage.

**Test.** `each_names_what_holds_it_up`, `test_a_failure_that_lasts_is_logged` and Java's `FollowerTest`.

**Cost.** None.
