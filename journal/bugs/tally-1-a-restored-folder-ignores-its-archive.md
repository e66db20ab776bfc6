# tally-1: a restored data folder ignored its own archive

**Found by** a check of the promises from outside.

**How it showed.** After clean stops, three or four members put older data folders back. All said `forgot` for good, although every archive was complete. Empty folders would have paid within 2 s.

**Cause.** Only a folder without votes took up its archive. And an ending's votes counted as newer only by the blocks that they hold, which is none after a quiet stop.

**Fix (A3).** A validator that is behind its mark, and stands still for 20 s, restarts if its archive leads further. That start takes up the archive. An ending's votes also count as newer if it commits more than the folder has committed or voted for.

We weighed taking up the archive at the first start. That changes every ordinary restore, which peers mend at once. In the epoch of an accepted loss it was still left to `accept-loss`, since the archive may hold undone blocks (H12).

[One rule](../taking-up-at-any-time.md) has since replaced that fix, and closed the rest: in that epoch, a folder takes the objects that have a block from after the acceptance.

**Tests.** `a3_restored_folders_take_up_their_archives_if_no_peer_has_more`, `a3_restored_folders_take_up_their_archives_in_the_epoch_of_an_accepted_loss`, and `h12_in_the_epoch_of_a_loss_only_what_has_gone_on_since_is_taken_up`.

**Cost.** Such a network waits about 21 s.

**Left.** A record that b1e7e849 wrote has no date, so every object of its epoch may be undone, and only `accept-loss` takes them up. The time of the signer's file could stand in for that date. But nothing checks a signer's clock, and a slow one would let undone blocks in, which is worse than this halt. `h12_a_record_without_a_date_lets_a_folder_take_up_what_has_gone_on_since` shows it, and is marked as expected to fail.
