# admitted-4: with a horizon, another SDK's folder counted as empty

**Found by** a test from outside of what the project's own records admit.

**How it showed.** Python paid `INV-1`. After 70,000 further entries, the command repeated it from the same folder with the same horizon, and paid it again.

**Cause.** Each SDK applied the horizon whenever its own copy was missing.

**Fix.** One file for all SDKs records how far back the folder has been complete (O5). A folder that has any trace of the wallet, but not that file, reads the whole book. [The design](../a-horizon-applies-once.md) has the options.

**Test.** `no_horizon_applies_after_any_trace_of_the_wallet`, `a_horizon_applies_once_and_only_a_finished_reading_moves_it_back`, and `the_outboxes_of_a2ceeff6_answer_as_before`. For Python and Java, `test_a_horizon_hides_nothing_that_the_folder_has_had`.

**Cost.** A folder of `a2ceeff6` reads its whole book once, whatever its horizon was.
