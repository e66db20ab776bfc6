# second-3: after a second accepted loss, a harmless backup is refused

**Still open.** No fix was tried. An attempt from outside to break the fix of [unloss-1](unloss-1-a-backup-with-undone-blocks.md) found it, in version 5.

**How it showed.** Members accepted two losses in one epoch, with payments between. A backup from just before the second no longer started, although it holds no undone block. That member must rebuild.

**Cause.** The record keeps only the lower of the two ranks, and the check ignores that the folder already has the first acceptance's id.

**Test.** `h12_a_backup_from_just_before_a_second_acceptance_starts` is marked.
