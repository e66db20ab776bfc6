# Books: the ledger decides that a reference pays once

[The rules](../docs/spec/ledger.md#books) are B1 to B7. This entry has the reasons, what we changed while building them, and what a claim costs.

## The problem

Paying once was kept by client code: three outboxes, the connector, the gateway and `pay-file`. They stored orders, scanned old debits, and relied on a 90 s claim that was hidden in the last digits of a deadline.
Each repair added a rule, and each rule had a hole. The open bugs that lose data or answer wrongly went from 14 to 17, 18 and 27, and about twenty of them were in that code.
They had one cause: the fact "this key is used" lived in a client's files, which get lost, restored and copied. The layer that owns the fact is the ledger.

## The options

| option | why not |
|---|---|
| Validators keep every key | About 290 TB of flash each, after ten years at 50,000 a second. |
| Keys that carry a date, so that old ones can be forgotten | A UETR has no date. |
| Sequence numbers | The map from references to numbers is an outbox again. |
| Wallets that share one book | A thief could put a spy into it for good, so it needs rules to join, leave, evict and merge. A wallet that signs only to claim does the same job with one rule. |
| Import a wallet's old debits into its book | Beside a busy plain client that never ends. An opening entry stands for all of them at once. |
| Shut plain transfers out of a wallet that has a book | One `send` would stop a bank's own client. They are entered instead, unchecked. |
| **A hash chain for each wallet, and a window** | Chosen. The client does the long search, and the ledger only has to know what came since. |

The safety argument has two sentences. A head in the window was replaced no later than any key after it was entered. No row ends before an earlier one, so all those keys are in the window too.

## What we changed while building

- **Heads are hashed by the executor.** The first plan had another thread for that. A head must be known at the start of the next block, so that thread would be waited for, and its lag would be one more state to test. One block of SHA-256 takes about 0.1 µs.
- **The window holds no hashes.** A row is a book's number and the key or head itself. So nothing is hashed for it, and no collision needs an argument.
- **A key that is in the window gets no second row.** A plain client that uses one reference a million times would have put a million equal rows into one chain of the index. The first row suffices: any head from before it ends no later.
- **The head after the opening entries can be claimed within the opening block.** Otherwise a client's first pipelined payments would all be stale but one.
- **A new claim meets an old group key's claim.** The first plan closed the door in one direction only: an old claim fails once the book is open. But an old connector can pay from wallet B just before a new one pays the same key from wallet A.
  B's debit is in no opening entry of A or of the group wallet, so both were paid. The old claim lasts 90 s, which covers the new client's search and deadline. The look-up is skipped while no such claim is live, since it costs a hash and up to seven misses.
- **Changes and freezes may claim,** and a note may have several claims. Outboxes already took the first two, and the gateway's aliases need the last.
- **An old claim that names only other payers is not entered** in a provider's book, just as the opening entries do not stand for it. Otherwise a customer's reference would use up the provider's own key.
- **The cursor of E23 became part of a format,** since it is hashed into the opening entries. It was a detail of the accounts' rows. Two replays now compute it, so the docs give its rule exactly.
- **The window forgets in steps.** After an outage of 90 s all its rows end in one block, and removing 30 million would stop execution for seconds. A block forgets 16,384 more rows than it has added, at most. Whether a row counts depends only on its time.

## What we got wrong

- **The window compared only 16 of a head's 20 bytes,** to make its rows smaller. That is safe, but it is not the rule: a head with a wrong last byte passed. The `orders` fuzzer found it within 2,000 inputs, by the checker's disagreement. Rows now take 25 bytes in place of 21.
- **books-5: old claims on an open book were `duplicate_reference`.** We argued that an old program would read its debits, find no rival, and say "not known". The real 5a038357 took the reason at its word when a note had opened the book: its connector answered 409, and its command said "do not pay it again", for keys that nobody had used.
  The reason is now `stale_book`, which those programs cannot read. They all say "not known". `wrong_key` would not do, since b1e7e849 calls that final.
- **books-3: a resolver without an account had no book,** so its client settled without claims. The settlement then gave it an account, and `cancel` said that nothing had been paid. Now an applied end of a hold opens its signer's book.
  A book costs memory, and no reserve pays for it if the resolver is not paid. So those have a room of 2^20. Anybody with an account can fill it, by a million holds and releases. A resolver then needs an account again, and is told `no_account`, which is not final.
- **The first test of a shortened window passed without the rule.** With one short row behind two long ones, the binary search for the first live row happened to keep all three. Planting the bug showed that. The test now has four short rows.

## How it was tested

| check | result |
|---|---|
| 3,000 random logs of 60 blocks, with rival blocks, restarts and old clients, against the checker's own replay | equal outcomes, heads and checkpoints. This ran before the three mends above; 150 logs run in every test since |
| the simulator with `--books`: 460 drawn seeds and 300 wide ones with 4 validators, and 80 with 7 and handovers | no failure. That was before those mends too. After them, 120 wide seeds and 60 drawn ones held |
| the fuzzers `orders` and `checkpoint`: 3,000,000 and 300,000 seeded mutations, without guidance by coverage | nothing after the first mend |
| `bench --validators 4 --rate 2000 --seconds 110 --books 0.5` | 220,210 acked, and 2,141 rejected. About 2,200 were repeats |
| `scripts/campaigns/independent-check`, with all three SDKs on books | every promise held, with 4,441 claims entered, and again after the mends. Its rules for books have the same authors as the ledger's |
| six planted bugs in B4, B5, B6 and the undo | each is caught |

The test clients need no copy of a book. Each claims a key with a head from before that key's first use, which is always an honest search. So any key that is used twice is the ledger's fault.

## What it costs

The bound on memory rose by about 7 GiB with 100 validators, and by 11 GiB with four. That is for junk at every author's rate cap, each transfer from another wallet: two rows for 95 s.

**A claim misses its target of 0.5 µs. It adds about 0.8 µs on the executor,** and 0.04 µs on the threads that hash ids. History's index and the checkpoints come on top.

    cargo run --release -p tidewater-ledger --example throughput -- 0 SENDERS

That is 150,000 transfers a second with a full window, on one core of an otherwise idle AMD EPYC, with the three rows side by side. Each figure is µs of `apply` for one transfer, in three alternating runs.

| transfers | first version | with one look-up of the book, and huge pages |
|---|--:|--:|
| plain, and no book is open | 0.31, 0.33, 0.32 | 0.33, 0.32, 0.34 |
| all claim, from 4,096 wallets | 1.25, 1.25, 1.39 | 1.09, 1.12, 1.28 |
| all claim, from 4,000,000 wallets | 1.27, 1.24, 1.22 | 1.14, 1.09, 1.28 |

We did not time those two changes apart on that machine. On a busy one, huge pages alone took 1.56 to 1.42 µs, in one run each.
The ledger before books took 0.33 to 0.51 µs for a plain transfer in noisier runs, beside 0.35 to 0.52 with books, so we saw no cost for those. Plain transfers beside many open books were not timed.

Our sketch had promised 0.11 to 0.29 µs. It had one table whose ended rows are simply overwritten. We kept the ledger's own index, which removes each row, because a mistake in a lazy one after an undo would lose a key and pay twice.
We expected misses in the cache to dominate, but 4,096 wallets cost as much as four million. The profile is flat: SHA-256, the searches and inserts of the window, its removals, and the allocations for each block's entries.
What is left to try: hash the heads of a block sixteen at a time at its end, keep a block's entries in one list, and hand that to history without a copy. At 150,000 claims a second the executor is busy for 17% of its time, so this is not yet what limits a validator.
