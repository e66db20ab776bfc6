# operator-4: a first conversion that is cut short blocks every later one

**Found by** a test of the operator's tools from outside.

**How it showed.** After a full disk or a kill in the first writes, every `tidewater upgrade` and `tidewater node` said "Not a redb database".

**Cause.** `upgrade-index` had its size, and no header yet.

**Fix.** The index is a cache, so one that does not open is made anew, unless another process holds it. That covers a rotten header too, which a rename would not.

**Test.** `an_index_whose_header_was_never_written_is_made_anew` in `crates/upgrade`.

**Cost.** If a full disk keeps a sound index from opening, the segments are scanned again.
