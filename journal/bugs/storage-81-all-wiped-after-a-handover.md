# storage-81: a wipe of all just after a handover halted the network

**How it showed.** It was argued in [the review of the archive](../review-of-the-archive.md). All validators crash and lose their folders after a handover, before any has archived the cut that ends the epoch.

**Cause.** The handover is archived, and the marks enter the new epoch, before the new committee has sealed that cut. A rebuild then has the handover, but not the blocks that lead to it.
`accept-loss` does not revive an ended epoch (S7).

**Cost.** The network cannot go on. The risk lasts for seconds after each handover, or longer while every archive is out of reach. A clean stop archives those blocks.

| option | verdict |
|---|---|
| sign a handover only once its blocks are archived | Each handover would pause payments for the copy of up to 256 MB, and f+1 archives that are down would halt the network. With a timeout, the bug stays. |
| go on from the handover, with a hole | The state after its last block is unknown, and no audit could pass the hole. |
| **do nothing that cannot be undone until the archive has the blocks (A5)** | It costs no pause, and holds however long the archives were down. |

**Fix.** The archiver stores a handover after its blocks. If no seal covers those yet, it writes an ending at once. A member erases its retired key only after that.
So a rebuild ends either after the handover with every block, or before it with the keys of that epoch. In the second case operators delete their marks and accept the loss.
We left that step manual: a mark that knows a later epoch is the last guard against reviving one by mistake (S7). The price is that a retired key lives as long as its member's archive is down.

[A review](../review-of-the-index-and-the-pace.md) found two holes in that fix, which are closed.

**Tests.** `a3_a_crash_between_a_handover_and_its_seal_leaves_an_archive_that_reaches_the_handover`, `a5_no_step_of_the_archiver_leaves_a_handover_without_its_blocks`, and with four real nodes and two changes of keys,
`a5_a_network_that_loses_every_folder_and_a_handover_goes_on_from_the_epoch_before`.
