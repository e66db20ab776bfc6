# reads-1: `audit --validator` took an absent `--handovers` file again

**Found by** an attempt to break the fixes of what readers are told.

**How it showed.** With a mistyped name, it called a history sound that had been put back.

**Cause.** The fix of reading-7 makes the file when a command connects, and the audit looked for it only after that.

**Fix.** It looks first.

**Test.** `proofs::nothing_is_verified_against_a_file_of_handovers_that_is_absent`.

**Cost.** None.
