# teller-4: a reference that the folder had just answered had no fence

**Found by** a test of paying once from outside.

**How it showed.** A second machine paid a reference. This folder repeated it, and said "applied". The first release then paid it again from this folder.

**Cause.** O9 made a fence only before a signature.

**Fix.** Each SDK also makes one before it answers for a used key. A key that this folder was never asked about is still [final-3](final-3-the-first-release-pays-what-another-folder-has-paid.md).

**Test.** The end of `a_key_that_another_folder_pays_later_has_a_fence_too`, and of `test_each_key_is_fenced_against_the_first_release` for Python and Java.

**Cost.** On a network that the first release can read, a repeat reads one small file, and syncs the folder if that was missing. We have not timed it.
