# starts-1: a rebuild whose archive failed its reads never looked again

**Found** by a test from outside of the fix for [known-23](known-23-a-start-waits-for-its-archive.md).

**How it showed.** All were wiped after clean stops. For 35 s their archives could be listed, but reads gave errors. All then stayed in `forgot` until an operator restarted them.

**Cause.** Such an error counts as damage, and a rebuild that had passed over damage counted as done. There was also only one more try, which a working listing could set off within the same outage.

**Fix.** A rebuild that has passed over an object, and has no votes, is tried again. After a second failure the validator reads its newest seal and ending every 10 s, and restarts when they can be read again.
Our first version missed a read that hung until the outage ended, so one of over 5 s counts as failed. If they always could, it restarts after five minutes, so that lasting damage causes no quick loop. It does all this only while it stands still.

[One rule](../taking-up-at-any-time.md) has since replaced the first sentence: it restarts only for something that it can read, and lacks.

**Tests.** `a3_a_rebuild_is_tried_again_if_its_ending_seemed_spoiled`, and `a3_a_start_that_has_waited_in_vain_is_repeated_once_the_archive_reads_and_else_rarely`.

**Cost.** While a network waits for its operators, a member with such an archive may restart every five minutes.
