# rebuild-5: an ending of an undone epoch counted again after the next handover

**How it showed.** An attempt from outside to break [the inventory](../what-a-rebuild-needs.md) found it. After the cure for a lost handover, clean stops and a wipe left all members at `forgot`, and the audit failed. The fix of restore-3 had brought that halt.

**Cause.** The recovery uses the undone epoch's number again, so the old ending sorted first. A rebuild took no votes after it had passed over any ending.

**Fix.** Only an object that cannot be read holds the votes back. One that is of another log does not. An audit passes over an ending whose cuts differ from the sealed ones. Nor does such an ending keep a start from writing its own.

**Test.** `a3_a_further_ending_of_an_undone_log_costs_neither_the_votes_nor_the_audit`.

**Cost.** None.
