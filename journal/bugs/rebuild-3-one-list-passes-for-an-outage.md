# rebuild-3: one unreadable list of a checkpoint counted as an outage

**How it showed.** An attempt from outside to break [the inventory](../what-a-rebuild-needs.md) found it. The bucket answered 500 for that object. Every stop exited with 1, and a rebuild took 0 of 2,000 payments, although every chunk was there.

**Cause.** Any error that might pass ended the search for a checkpoint, and with it the inventory and the rebuild.

**Fix.** A list that fails twice while listings work counts as spoiled. The base is then an older checkpoint. If that lacks chunks, the archiver stores a new one.

**Test.** `a6_one_list_that_cannot_be_read_is_no_outage`.

**Cost.** None.
