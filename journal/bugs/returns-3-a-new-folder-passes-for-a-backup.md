# returns-3: a new folder passes for a backup from before the drop (open)

**Found by** a second attempt from outside to break the fixes of recoveries.

**How it shows.** In version 5, after `--drop-incomplete` and before a new epoch, a member with an empty folder and a new archive starts before its signer. Its next start is refused. It must be emptied again, and started after its signer.

**Cause.** Only a start asks the signer for [rescue-5](rescue-5-a-backup-from-before-the-drop.md)'s number. We keep that fix, since its bug halted every member.

**Not tried, for lack of time.** A folder that began empty could take the number when its signer first answers.

**Test.** `s11_a_folder_that_is_begun_after_a_drop_while_the_signer_is_away_starts_again`, which is expected to fail.
