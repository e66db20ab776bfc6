# epochs-23: a guest could renew its mark in an epoch that had ended

**How it showed.** By reading the fix of [epochs-20](epochs-20-newcomers-without-marks.md), and then in a script of the guest alone. We built no fork from it.

**Cause.** S9 trusted that whoever has signed a handover answers no guest's poll. But that share is not in the mark. After a restart or a restore, its signer answers again until it has executed the last block once more.
With stragglers and liars that can be a quorum. A newcomer that had voted in the next epoch, and had then lost its folder and its mark, would write that it had signed nothing there, and so escape S8.

**Fix.** A guest drops its poll once it has executed the last block, as a member does. It cannot complete the poll without that block if the block was final, by C9, which rests only on what the marks keep.
So the share still need not be in the mark.

**Test.** `s9_a_guest_that_has_executed_the_last_block_renews_no_mark_whoever_answers`, with its control.

**Cost.** None: a declaration after the last block would come too late anyway.

**Review.** We took the fix out, and the test noticed (`guest-renews-after-last-block`). A snapshot does not lead around it: one beyond the last block does not load without the handover. The simulator's new check of marks found nothing.

**A second review,** by reading only. The poll is closed in the step that executes the last block, before it can complete, and a start from that block closes it too. Nothing was found.
