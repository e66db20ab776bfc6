# banks-13: `pay-file` exited with 1 for a paid file

**Found** by a test of the clients from outside. A test of readers had seen the same on a full disk.

**How it showed.** A paid file was run again while its outside signer was down, or its key was replaced.

**Cause.** Only an unread statement counted as "not known".

**Fix.** A failure of the signer, the outbox or the disk's space gives exit code 6.

**Test.** `a_full_disk_leaves_a_paid_file_not_known`.

**Cost.** None.
