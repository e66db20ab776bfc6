# payer-4: commands that shared a folder threw its copy away, and paid again

**Found by** a test of the command and the SDKs from outside.

**How it showed.** Eight `send --horizon` ran side by side on one folder. Within 40 payments, an old reference that had given its first receipt was paid again.

**Cause.** A process read the signed head, and then loaded the folder's copy. Another had saved a later one in between. A copy that was ahead counted as one that did not fit, and was read anew, only back to the horizon.

**Fix.** The copy is loaded before the head is read. And no reading is ever shorter than the last: the folder's `.since` file says how far back each must go. [The design](../a-horizon-applies-once.md) has the options.

**Test.** `a_folder_forgets_no_key_when_its_copy_is_lost_or_no_longer_leads_to_the_head` takes the same path without the race, and `a_running_outbox_reads_as_far_back_as_another_has`.

**Cost.** One small synced file for each wallet.
