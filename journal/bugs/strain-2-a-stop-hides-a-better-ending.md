# strain-2: the clean stop of a restored validator hid its last votes

**Found by** a test from outside, while it tried the manual's cure for [strain-1](strain-1-an-archive-ahead-only-in-votes.md).

**How it showed.** After a stop with status 0, an empty folder and a start, the members still said `forgot`.

**Cause.** The stop wrote a second ending of the same height, with the restored folder's older votes. A rebuild took the votes of the newest ending, and skipped the others.

**Fix (A6).** A rebuild [joins the votes of all endings](../taking-up-at-any-time.md#votes). That also opens the archives in which this has happened already.

**Test.** `a6_the_stop_of_a_restored_folder_hides_no_vote_in_the_archive`.

**Cost.** A rebuild reads every ending since the last cut, which is one for each stop.
