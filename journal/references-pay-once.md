# A reference pays once, even without its outbox

**Problem.** Only the outbox's folder knew what was paid. We restored it from a backup, and then used a copy of genesis in another folder. `INV-42` was paid three times, without a warning.

**Decision.** The ledger is asked in two ways. An outbox reads its wallets' proven statements before it signs, which covers the past. The ledger keeps each paid reference for 90 s, which covers
what was paid since that reading (E22). [Formats](../sdk/README.md#the-outbox) has the rules.

## Options

| option | verdict |
|---|---|
| All references in the ledger | 300 GB for a day at the target rate. |
| Statements alone | Misses an order in flight, and two machines at once. Every payment would need its own reading. |
| An index of references on the validators' disks, with signed absence | Makes a new outbox as fast as an old one. It adds a round trip and f+1 signatures to each payment, and a second index as large as that of ids. Not built. |
| Statements, and short claims | Chosen. |

## How an order asks for a claim

Programs may send many transfers under one reference, so the rule cannot be for all. The layouts have no field to spare.

| sign | verdict |
|---|---|
| A new tag or action | A client written from the old formats could no longer prove a statement that holds one. |
| Bytes in the memo | Changes users' text, and a full memo has no room. |
| A setting of the wallet | Locks a reserve, and forbids mixing the two uses. |
| A signer listed twice | Exact, but doubles the weight of every such payment. |
| The deadline's microseconds alone | One transfer in a million has them by chance. At 1,000 a second under one reference, two would meet every three hours. |
| Those microseconds, in the layout of an order | Chosen. Plain transfers are never affected, and the SDKs' own deadlines avoid the sign. It costs 72 bytes, and up to 1 s of the deadline. |

A claim was first 32 bytes, with its end and position. That raised the plan for 100 validators by 2.3 GiB. With those two kept once for each block it is 1.6 GiB, and 3.0 GiB for four, whose cap is higher.

## Cost

Four validators and the client shared four cores of a busy machine. Old and new ran in turn, against the same old validators.

| | before | after |
|---|--:|--:|
| Python outbox, 2,000 payments on 16 threads, a second | 91, 93, 96 | 99, 99, 98 |
| Python, first payment of a new outbox, after 2,000 movements | 0.06 s | 0.54, 0.72, 0.78 s |
| the same after 100,000, once | | 39 s |
| `send --reference` in a tight loop (the new one is a test build) | 74, 71, 78 ms | 178, 249, 236 ms |

The first row ends before a second reading is due. Readings add 0.2 to 0.4 ms for each movement, to 7 or 8 ms for each payment. Each run of the command reads once, which takes three more round trips.
With pauses between the runs, on new validators, it took 78 to 108 ms, against about 55 ms without a reference. [A review](review-of-references-and-passes.md) found why the tight loop was slower.

An outbox must read credits too, since only the count of all movements is signed. So it cannot serve a wallet that moves faster than it reads.

## What we guessed wrong

- We meant to read first and store afterwards. But an order must be on disk while the network is down, or "unknown" names a transfer that nobody has. So the reading comes between storing and signing.
- We meant to keep on disk how long a reading serves. A freshly restored outbox would then sign, and learn of the payment only by a rejection in the log. Now each process reads once.
- We meant to file each debit as an order's file, with the cursor beside them. A backup that copies the cursor last would skip debits. So both are in one file, of which every beginning is true.
- With deadlines in whole seconds, a quick repeat makes the very same bytes. The outbox took it for new, and a rejected draft looked open. It now goes by whether the file was there.

## Ids of other networks

`receipt get` on the wrong network called a paid transfer expired. The id has no room for the network: the deadline's spare digits would tell only a thousand apart, and old ids have none.
So the text carries it, as `ID@NETWORK`. To keep existing programs working, the ids of Python and Java carry it unseen, and the Rust client and the command remember what they have sent.

## Long iterables

Python's `submit_many` signed all of 100,000 transfers before it sent one, and all expired. It now holds about 1,400, and paid all in 44 s. For 10,000 it is slower: 2,504, 2,462 and 2,449 a second,
against 2,938, 2,763 and 3,506. Java and Rust took transfers lazily, but into queues of 50,000 and a million, which are 25 s and 38 s at rates that users meet. Those are now 14,336 and 128,000.
