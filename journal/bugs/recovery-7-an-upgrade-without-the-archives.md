# recovery-7: an upgrade stayed in `starting` after the archives were mounted

**Found** as a lead that earlier tests and fixes had left.

**How it showed.** All members started the new program with their archives unmounted, and with history left to convert. Mounting them changed nothing.

**Cause.** Only a start reads an old archive. A gap is left to the peers, and all had the same.

**Fix.** Such a validator looks for its archive once a second. When that is back, and the validator has not caught up, it starts again by itself.

**Test.** `members_that_start_without_their_archives_finish_the_upgrade_once_those_are_mounted`.

**Cost.** None.
