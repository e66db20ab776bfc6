# payer-2: `receipt get` called a free reference rejected

**Found by** a test of the command and the SDKs from outside.

**How it showed.** One key of a policy tried a payment above the daily limit. `submit` exited with 5, and `receipt get` of the same transfer with 3, which says to pay under a new reference. The first reference was then paid too.

**Cause.** Only `submit` asked whether the rejection had entered the book. `receipt get`, `verify` and `renew` went by the outcome alone.

**Fix.** `Outbox::leaves_key_free` decides from the transfer and its receipt, without any I/O, and the one function that gives an exit code asks it. If a saved answer lacks its transfer, the reason decides.

**Test.** `no_command_calls_a_rejection_final_that_has_left_its_key_free`.

**Cost.** Some exit codes 3 are now 5. The JSON still shows the receipt's own status, `rejected`, so that it can be verified.
