# rebuild-2: a validator that was started with an empty archive said `whole` at once

**How it showed.** An attempt from outside to break [the inventory](../what-a-rebuild-needs.md) found it. With a new bucket that took nothing, `/whole` stayed 200, and a rebuild had 0 of 100 payments.

**Cause.** An inventory was compared only with what this process had stored.

**Fix.** It is also compared with the data folder's newest seal at the start.

**Test.** `a6_a_start_with_an_empty_archive_is_not_whole_until_that_is_filled`.

**Cost.** After a crash, "whole" may wait until the archiver has caught up to that seal.
