# returns-3: a new folder passed for a backup from before the drop

**Found by** a second attempt from outside to break the fixes of recoveries.

**How it showed.** In version 5, after `--drop-incomplete` and before a new epoch, a member with an empty folder and a new archive started before its signer. Its next start was refused.

**Cause.** Only a start asked the signer for [rescue-5](rescue-5-a-backup-from-before-the-drop.md)'s number. By the next one, the folder had votes.

**Fix.** That of [rescue-3](rescue-3-a-restored-member-starts-before-its-signer.md): it asks before it votes, and takes the number in a restart.

**Test.** `s11_a_folder_that_is_begun_after_a_drop_while_the_signer_is_away_starts_again` had the mark. It now does the restart that a process does by itself.

**Cost.** That restart.
