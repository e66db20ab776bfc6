# load-2: a sheet of the table that every member had lost was not taken from the archive

**How it showed.** A test of the core from outside found it, after 1,026 cuts. Old transfers were "behind" for good, and no seal was archived any more.

**Cause.** Repair asked only peers for sheets. The archive has the same rows in another form.

**Fix.** If no peer has supplied a sheet for 10 s, it is made from the archive's `table/`. Its hash proves it.

**Tests.** `w10_a_sheet_that_no_peer_supplies_is_made_from_the_archive`.

**Cost.** That reads the archive's whole table, and repair does nothing else meanwhile.
