# second-3: after a second accepted loss, a harmless backup is refused

**Found by** an attempt from outside to break the fix of [unloss-1](unloss-1-a-backup-with-undone-blocks.md), in version 5.

**How it showed.** Members accepted two losses in one epoch, with payments between. A backup from just before the second no longer started, although it holds no undone block.

**Cause.** The record kept only the lower of the two ranks, and the check ignored that the folder already had the first acceptance's id.

**Fix (H12).** An acceptance names those whose log it goes on from, each with the rank up to which it does. A folder with such a record is judged by that rank.
The ranks only fall, so a third acceptance cannot let in what the second has undone.

**Tests.** `h12_a_backup_from_just_before_a_second_acceptance_starts`, and `h12_a_folder_from_between_two_losses_is_refused_after_a_third_acceptance_and_if_damaged`.

**Cost.** One more field in the record. Earlier records are still read, and judge as they did. If the second loss was accepted on a folder without the first record, only the lowest rank is known.
