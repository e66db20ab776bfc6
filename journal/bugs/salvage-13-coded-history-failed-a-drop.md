# salvage-13: coded history failed a drop

**Found by** a test of recovery from outside, on real processes.

**How it showed.** `accept-loss --drop-incomplete` failed at every member, for the lack of a chunk that was coded. All marks stayed lost.

**Cause.** The command demanded an archive that could rebuild the folder, as a clean stop does. It knows nothing of coding, and a member that has joined lacks older history anyway.

**Fix.** It archives what it can, warns, and goes on. It still fails unless it can take the dropped blocks out of the archive.

**Test.** `s11_a_drop_goes_on_although_the_archive_lacks_older_history`.

**Cost.** The archive may be incomplete after the command. `/whole` says so after the start.
