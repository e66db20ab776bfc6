# powercut-6: `accept-loss` on an emptied folder let an old backup start

**Found by** an attempt from outside to break the fix of [returns-2](returns-2-a-second-acceptance-forgets-the-drop.md).

**How it showed.** In version 5, after `--drop-incomplete`, a member emptied its folder and accepted the loss again. A backup from before the drop then started, and once halted all four. It also started after the command had been run on it.

**Cause.** The command kept only the number that the folder had, and wrote that over the signer's.

**Fix.** It first recalls the loss as a start does. So an empty folder gets the number, and a backup is refused unless it drops its blocks too.

**Test.** `s11_no_acceptance_on_an_emptied_folder_or_a_backup_from_before_a_drop_lets_that_start`.

**Cost.** One more opening of the data folder.
