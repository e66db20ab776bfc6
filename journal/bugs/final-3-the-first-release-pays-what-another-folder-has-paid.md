# final-3: the first release pays what another folder has paid

**Found by** a reading of what our own fix leaves.

**How it shows.** A program of `0ee91255` that is still run pays a reference again, if a newer program has paid it only from another folder, and after this folder's first payment.

**Cause.** It reads only its own folder, and the ledger cannot tell its transfers from fees.

**Still open.** Fences for all that a catch-up brings would shorten the gap, but never close it: the newer program may not run at all. 
We looked again for anything that could refuse. Three parties see that payment, and none can:

| party | why not |
|---|---|
| The old program | It is released. Before it signs, it reads only its own folder, and needs no validator's answer. |
| A newer program | It need never run on that machine, or run again. |
| The ledger | The transfer has the bytes of a plain fee under that reference, which must be applied. The ledger keeps only a hash of each book, so it could refuse only all of a wallet's plain transfers. |

Stop those programs, or replace the wallet's key. See [the design](../a-fence-for-each-key.md).

**Test.** `a_key_that_another_folder_pays_later_has_a_fence_too` is marked.
