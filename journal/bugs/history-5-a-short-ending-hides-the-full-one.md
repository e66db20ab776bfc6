# history-5: a short ending hid the complete one

**How it showed.** A test of storage and coded history from outside found it. The store was out for 5 s during a rebuild. The next stop wrote an ending of the same height without its batches, and no later rebuild had the 1,000 payments.

**Cause.** A rebuild and an audit read only the first ending that parsed.

**Fix.** A rebuild goes on through the endings until it has votes and every named batch, and reads any that reaches further. Votes come only from the first that has them. An audit takes lacking batches in the same way. A running validator adds a second ending for a height if it has more batches. We did not forbid an ending after an unfinished rebuild: that would not help archives that already have one.

**Tests.** `a3_an_ending_without_batches_or_votes_hides_none_that_has_them`.

**Cost.** A rebuild from another member's archive has no votes to find, so it reads all endings beyond the last seal.
