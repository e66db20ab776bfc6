# admitted-23: with a horizon, a loss emptied a kept folder

**Found by** a test from outside of what the project's own records admit.

**How it showed.** An accepted loss undid one late payment of a wallet. Its copy no longer led to the head, and an old reference that the loss had not touched was paid again.

**Cause.** The copy was read anew as if the folder were empty, so only back to the horizon.

**Fix.** Every reading goes back to the time in the folder's `.since` file (O6). [The design](../a-horizon-applies-once.md) has the options.

**Test.** `a_folder_forgets_no_key_when_its_copy_is_lost_or_no_longer_leads_to_the_head`. For Python and Java, `test_a_short_copy_is_read_again_as_far_back_and_a_cancellation_reads_all`.

**Cost.** After a loss, a folder reads all that it had, which grows with its age.
