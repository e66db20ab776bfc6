# books-16: gateways without a common book both paid

**How it showed.** Two gateways of one bank, with a wallet each, listed each other by address, or had different key files first. Each searched the other's book, found nothing, and paid.

**Cause.** The ledger decides between two orders only in a book in which both claim. No gateway can see the other's settings, so none could tell whether there is such a book.

| option | verdict |
|---|---|
| Claim in every listed wallet | An order has 8 claims and needs 3 for each wallet, so a bank could have two wallets in its whole life. |
| Refuse addresses | It does not catch different first key files. And a bank that has lost its old key could not list that wallet. |
| A setting that says "this wallet pays no more" | Nothing checks it. |
| Bind each wallet to its group wallet for good, by a note | Needs no clock. But with that key lost, the bank must either stop for ever or leave the wallet out. |
| The same note, for 10 minutes at a time | Chosen: the *notices*. |

A gateway writes its notice and then reads the others', so of two that start together one at least sees the other. An order's deadline lies 2 minutes before the end of the next period, so an older notice stands for nothing that can still be paid.
A gateway also reads before it writes. Otherwise one with wrong settings would stop the one that is paying.

**Cost.** One note for each wallet in each 10 minutes in which it pays, for which that run waits. It replaces the note that opened the book. Each run that signs also reads the ledger's time.

These times include [the marks](books-15-a-rejected-copy-and-its-twin.md#after-an-accepted-loss). The builds ran in turn, on three cores of a busy machine that also ran four validators. Each transaction had its own `EndToEndId`.

| message | before, s | after, s |
|---|---|---|
| one payment | 1.9, 2.1, 2.0 | 2.0, 2.3, 2.4 |
| 5,000 payments | 6.9, 7.6, 6.9 | 6.9, 7.0, 7.9 |
| 5,000 that the ledger rejects | 6.7, 6.3, 7.9 | 7.2, 8.0, 9.4 |
| 2,000 that the gateway rejects | 6.1, 5.7, 5.9 | 7.3, 6.9, 6.6 |

**What it cannot catch.** A gateway whose `other_wallets` leaves a wallet out does not search it, and can repeat its payments at any later time, unless that wallet's gateways claim in its book. That is [known-12](known-12-a-repeat-with-other-ids-pays-twice.md)'s limit: the ledger does not know whose wallets they are.

**Tests.** `WalletsTest`. Six of its ten cases failed before, and the others show the settings that must still pay. No test waits for a notice to run out or be renewed: one places a notice two periods back.
