# final-3: the first release pays what another folder has paid

**Found by** a reading of what our own fix leaves.

**How it shows.** A program of `0ee91255` that is still run pays a reference again, if a newer program has paid it only from another folder, and after this folder's first payment.

**Cause.** It reads only its own folder, and the ledger cannot tell its transfers from fees.

**Still open.** Fences for all that a catch-up brings would shorten the gap, but never close it: the newer program may not run at all. Stop those programs, or replace the wallet's key. See [the design](../a-fence-for-each-key.md).

**Test.** `a_key_that_another_folder_pays_later_has_a_fence_too` is marked.
