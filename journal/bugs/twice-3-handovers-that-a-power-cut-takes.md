# twice-3: Python and Java did not sync the name of the handovers' file

**Found by** reading. We saw it in their system calls, and cut no power.

**How it would show.** After a power cut, a client has the older file again, and believes retired keys until it hears of the handover anew.

**Cause.** They synced the new file, but not its folder after the rename. Rust did.

**Fix.** Both sync the folder. That covers the evidence of a forgery too.

**Test.** `test_the_folder_is_synced_once_the_handovers_are_replaced`. It is skipped where `strace` cannot run.

**Cost.** One more sync for each handover.
