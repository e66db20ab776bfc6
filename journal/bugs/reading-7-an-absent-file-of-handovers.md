# reading-7: `verify` took an absent `--handovers` file for an empty one

**Found by** the author of the same fix in `audit`.

**How it showed.** With a mistyped name, `verify` and `receipt verify` exited with 0. They then judge by genesis alone, so retired keys count again.

**Cause.** The file was made only at the first handover, so its absence was normal.

**Fix.** Both refuse it. A command that asks the validators makes the named file at once, so a program that names one file everywhere still works before the first handover.

**Test.** `proofs::nothing_is_verified_against_a_file_of_handovers_that_is_absent`. Four tests that named an absent file to start from genesis now write an empty list into it.

**Cost.** A program that does the same must too.
