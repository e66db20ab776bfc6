# restore-4: a repeat of `accept-loss` on a restored folder skipped the ending's batches

**How it showed.** A test of the operator's recovery steps from outside found it. The archive went away during the first run. The second exited with 0, and the network never started.

**Cause.** An ending counted as new only if it went beyond the folder's last commit, which the first run had just stored.

**Fix.** Blocks and batches are always taken. Only votes are guarded, by comparing them with the folder's own.

**Tests.** `a3_a_restored_folder_that_has_taken_up_only_the_commits_gets_the_rest_next_time`.

**Cost.** None.
