# storage-81: a wipe of all just after a handover halts the network (open)

**How it showed.** It was argued in [the review of the archive](../review-of-the-archive.md). All validators crash and lose their folders after a handover, before any has archived the cut that ends the epoch.

**Cause.** The handover is archived, and the marks enter the new epoch, before the new committee has sealed that cut. A rebuild then has the handover, but not the blocks that lead to it.
`accept-loss` does not revive an ended epoch (S7).

**Cost.** The network cannot go on. The risk lasts for seconds after each handover, or longer while every archive is out of reach. A clean stop archives those blocks.

**Test.** `a3_a_crash_between_a_handover_and_its_seal_leaves_an_archive_that_reaches_the_handover` shows the gap in one rebuilt folder.
`s7_no_loss_is_accepted_in_an_ended_epoch_or_on_another_chain` shows that there is no way back. A whole network was not run.
