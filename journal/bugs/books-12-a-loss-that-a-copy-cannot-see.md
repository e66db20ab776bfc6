# books-12: a running Rust outbox paid what its folder had called rejected

**Found** by a test that was written for this path.

**How it showed.** Another process on the folder told a rejection. A loss undid it. The running outbox then paid the key.

**Cause.** It read the folder's told answers again only in a new epoch, or when its copy no longer fitted the book. A copy that had never read the lost entry still fits, and the new epoch may not have begun.

**Fix.** It reads the end of that file after each catch-up. So no sign of a loss is needed.

**Cost.** One short read of a file for each catch-up. The note for such a key still waits for a new epoch, or for the next process. The folder answers meanwhile.

**Test.** `a_running_outbox_heeds_what_another_process_has_told_before_a_loss`. Its first version passed without the fix, since it shared the folder of `localnet`, whose own start made the note.
