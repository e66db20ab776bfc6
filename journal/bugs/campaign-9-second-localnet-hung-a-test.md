# campaign-9: a second `tidewater localnet` on one folder could run for ever, and hang a test

**Seen** once on a busy machine, in `ctrl_c_leaves_no_process_and_the_next_start_has_the_ledger_and_pays_nobody`.

**Cause.** The second relied on its validators failing at once. If they were slow to start, it took the first one's for its own, and said "Running".

**Fix.** A local network locks its folder.

**Test:** the same one, which now asks for the lock's message.

**Cost:** none.

A second check found the changed test stricter.
