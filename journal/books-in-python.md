# Books in the Python SDK

The outbox stored each order before signing, read the wallet's debits with a receipt for each, and counted the receipts that it had seen to avoid reading them again. [Books](books.md) replace all three.

## What it is now

| file | its job |
|---|---|
| `_book_reads.py` | Gets pages, records and earlier debits from validators, and proves each. |
| `_book.py`, `_book_cache.py` | The copy, as a hash map, and its file. |
| `_told.py`, `_old_orders.py`, `_wallet_keys.py` | The answers that only the folder has, and carrying them over. |
| `_request.py`, `outbox.py` | Search, sign, submit. |

`submit` is `submit_many` with one order. They used to be two paths, with a sync for each order in the one and for each group in the other.

## Choices

- **No thread catches up in the background,** as one does in Rust. It would outlive the interpreter's executors at exit. A search blocks once the copy is 10 s old, for about one signed read.
- **Each line of the cache holds the checksum of the line before.** We considered taking any line that continues a state seen earlier, so that rival processes add to each other. That would mix the two branches of an accepted loss in one map. A file with a line that does not link is written anew.
- **Every catch-up checks that the log still has the copy's last block,** if the copy has earlier debits. The head does not cover those, and after a loss a quiet network gives the same count and cursor to other transfers. That is one more read, and no rule about epochs.
- **A note that carries an answer over counts only if the transfer that it names has the same reference.** Otherwise one key of a policy could make any reference look paid.
- **Below version 7 the answer is "not known",** and not "refused". Nothing has been searched, and an old program may have paid.

## What the tests found

- A provider's book that had not opened counted its customers' payments among its earlier debits. Those have explicit claims, which the test for deadlines did not know.
- By reading: a copy without earlier debits kept a height that a loss had undone, and would then have waited for ever for debits above it. Such a copy now reads from the start.

## Rates

10,000 payments from one wallet to four local validators, in turn with 5a038357, on a machine that was busy with builds. The new validators were a debug build.

| a second | 5a038357 | books |
|---|---|---|
| plain | 2,121; 2,525; 2,290 | 2,414; 1,850; 2,336 |
| outbox | 912; 1,188; 990 | 1,574; 1,598; 1,788 |
| the same again, in a new process | 217; 198; 175 | 4,142; 3,105; 2,798 |
| first payment with an empty folder, after 10, 20 and 30 thousand | 2.8; 7.0; 9.3 s | 0.08; 0.15; 0.15 s |

So the outbox makes 65 to 86% of the plain rate, where the target is 80%. In a profile on one thread, its own code takes under a tenth of the time. A quarter goes to decoding addresses, on both paths.

Three later changes, in CPU seconds for 10,000 payments, on a busy machine:

| | plain | outbox |
|---|---|---|
| before | 4.1 | 6.0 |
| addresses are decoded once | 2.9 | 3.9 |
| a signed copy is not parsed again | 2.9; 3.0; 3.3 | 4.3; 4.4; 4.5 |
| a group is signed in one turn | 3.1; 3.3; 3.3 | 3.6; 3.7; 3.8 |

The second change is lost in the noise. The third closed the gap: the outbox made 84, 94 and 102% of the plain rate. A profile of the time under the interpreter's lock had shown no difference at all between the two paths.
The rest was eight threads that took turns at the signer for each order.
