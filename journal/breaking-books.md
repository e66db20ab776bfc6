# Trying to break books

[Books](books.md) replaced every client's own guard against paying twice. Somebody who wrote none of it then read the code, and attacked real processes for an hour.
The aim was a reference that is paid twice, a false final answer, or a credit that the connector's feed misses.

**The ledger's rule held: no wallet paid a key twice. The programs around it had eleven faults.** Four were regressions from 5a038357, and one came from the fix of another.
Reading found eight, directed tests found two, and an author's own doubt led to one. The random storms found nothing new.

## The storms

Four validators ran on four cores of a busy machine. These programs drew their keys from one set, so most keys were repeated or raced, and one call in 20 had other contents:

- the command, `pay-file`, two gateways, and two outboxes each of Python and Java, on shared folders;
- a connector on SQLite, and two of one group, on PostgreSQL or with a database each;
- a plain client on the same wallets, and an issuer that froze and thawed a payee, so that rejections could have succeeded later.

Programs were killed and paused, and signers took up to 45 s. Files were deleted, cut, flipped, swapped, mixed and restored. Validators were paused, killed, all killed, and wiped. Keys were replaced, and amendments made handovers.
Proxies dropped, repeated, swapped and replayed parts of validators' answers, over gRPC and HTTP. In an upgrade, the real old release ran under that load while its validators were replaced and the version was raised. Old and new programs then ran side by side.

A script of its own judged every answer, and every feed, against the final log.

| network | lies | answers | keys paid | wrong |
|---|---|--:|--:|---|
| new | | 13,642 | 7,043 | (a) |
| from 5a038357 | | 44,121 | 23,512 | (a), and books-5 |
| new | at all four | 46,382 | 23,600 | none |
| from b1e7e849 | | 59,818 | 17,959 | (b) |
| from 5a038357 | 8,562, at all four | 37,422 | 10,253 | none (c) |
| from 5a038357 | 10,089, at one | 66,018 | 11,216 | none (d) |
| from 5a038357 | 10,886, at one | 30,347 | 12,787 | none |
| from 5a038357, after the fixes but books-13 | | 28,413 | 15,324 | none |

- (a) The judge still ignored payees and memos, and raised false alarms. Its test for double payments was right.
- (b) 15 keys that b1e7e849 had called rejected were paid later. The programs that told them did not share their store with all the others. The ledger never had those rejections, which is [a stated limit](../docs/promises.md#p3-at-most-once). The SQLite connector did not start after that upgrade, since we had left out `--trust-wal`.
- (c) With four liars, long readings seldom ended, so many answers were "not known".
- (d) We replaced the program by a later build in the middle, so the upgraded connectors answered little.

## Directed attacks that held

| attack | size |
|---|---|
| Every kind of old debit, repeated from empty folders while all validators lie | 17 keys, 3 SDKs, 6 rounds, 1,064 lies |
| A long book, with two connectors on one folder that are killed | 1.4 million keys, and 28,668 repeats. An empty folder read it in 1 s in Rust, 6 s in Python and 21 s in Java |
| Twins of every shape, from four gateways on two wallets | 640 debts, 2,560 answers |
| Three gateways that return one payment in parts | 9 parts, of which 6 fit |
| Feeds whose machines and databases go back, with a reader that follows the docs | 3 runs, 79 restores, 8,790 credits |
| A second draft after a handover, a kill of all validators, or a wipe of each | 4 |
| An accepted loss under running programs | 5 programs, each with a payment, a rejection and a cancellation |
| Six settlements under one key, by a resolver without an account, on a private network | one was applied |
| The old guide's commands and examples, on the new programs | only the changelog's three breaks failed. The Rust example is unchanged, and was not run |

## The faults

Each was shown on real processes, and attacked again after its fix.

| name | what happened | why |
|---|---|---|
| books-1 | A group's connector paid a key that another of its wallets had paid a second before. A regression. | It searched a copy of 10 s ago in a book that gets no claim, so the ledger checked nothing. |
| books-2 | The connector said "cancelled", and `send` then paid the key. | The note claimed only in the group wallet's book. |
| books-3 | `cancel` said "nothing was paid" of an applied settlement. | A resolver without an account signed again without its claim. |
| books-4 | `cancel` said "paid" of a UETR that an old gateway had rejected. | That gateway kept a rejection as a payment to itself. |
| books-5 | Old programs gave a final 409, or a rejection, for unused keys. | A note opens a book, and is no debit. So they believed `duplicate_reference`. |
| books-6 | After an accepted loss, a connector paid what its twin had called rejected. A regression. | The rejection was only in the twin's folder. |
| books-7 | A restored feed missed a credit of a wallet from `--watch`. | Only calls left a note. |
| books-8 | Python and Java took an old order's `stale_book` for a final answer. | The fix of books-5 changed that reason, and only Rust knew both. |
| books-9 | After a loss, a running Java outbox paid what its own folder had called rejected. A regression. | It read that file once. |
| books-10 | Two connectors with the same options paid a key twice. A regression. | Each took the group wallet from its own database. |
| books-13 | A Java outbox with a horizon could not pay from a wallet whose last old debit was beyond it. | It asked for an old count without `next`. |

The pattern is that each fault lies where a program does without a claim, or keeps a fact that the ledger lacks. The authors found books-11 and books-12 in the same places. We had seen books-11, and wrongly taken it for the stated cost of a horizon.

## Limits that hide something

- **A fee under a rejected or cancelled key makes the key "applied".** That is the design's rule. But a look-up shows no amount, so a bank may take the fee for its payment. 5a038357 said "conflict".
- **The gateway can reject a copy without a UETR while the form with one is in flight, and then pay that.** It counts as a new UETR. 5a038357 paid it too if it came after the rejection, but held the copy back until then.
- **Gateways that list each other's wallets as addresses can both pay in a race.** The docs say so, and nothing refuses it.
- **After a loss, a twin carries a rejection only into the group wallet's book.** `send` from the paying wallet, with another folder, then paid it. This and the next [are mended](bugs/books-14-what-the-attack-left-open.md).
- **A connector notices a loss only at its next catch-up.** One that was paused and cut off from its database paid a rejected key in 2 of 2 runs in which the whole loss took about 3 s. With 11 s more it held.
- **Each SDK has its own copy,** so by the code a horizon treats a folder that only another SDK has used as empty. It used to have every order.
- **An old connector's feed stops at the first new transfer, and its `/v1/status` stays 200.** It missed nothing after its upgrade.
- **A connector without a key cannot notice a line that a restore has taken from `--watch`.** We checked [that proof](bugs/known-6-restore-forgets-watched-wallets.md), and it holds if no reader has read in between. Otherwise a reader's cursor could carry the fact.
- **A database of b1e7e849 that 5a038357 has migrated** was no limit, since the feed can ask. It now does. We checked that argument by reading only.

## The tests that changed

We read the changed tests of the command, the connector, the Rust client and Python, and the changed assertions of Java's.

| tests | verdict |
|---|---|
| `a_reference_is_paid_once_by_rivals_and_after_a_kill` | As strict. The rivals now leave rejections in the log, and the first position and the balance are still checked. |
| `durability`, `mishaps`, `lies/receipts`, `outboxes`, `test_holds.py` | As strict, for what is stored now. |
| The kill test of `test_guide.py` | As strict about money. It no longer asks that the log has nothing else, which cannot hold now. |
| `renewals`: two deleted tests; `test_references.py`: those of stored orders and of paying in version 5 | Their rules are gone. The attacks stay as the races in `once.json`, and in `test_old_folders.py`. |
| `a_connector_counts_one_wallets_payment_before_anothers_veto` | It was deleted, though its rule is still there. We put it back, and it passes. |
| `a_horizon_does_not_hide_a_rivals_receipt_that_the_folder_has_given` | **We found no successor.** By hand, a kept folder kept its answers in all three SDKs. That attack found books-13. |
| `connector_keys`: links between wallets, and a fee under a rejected key | Weaker, by breaks that the changelog lists. |
| Java's `norDoRivalsBothPayAnyOtherTwoForms` | **Weaker.** It forbade `RJCT` for a form of a payment in flight, and now expects it: the second limit above. |
| Java's other changes | As strict. Where two race, the other one now wins, and the sum is checked. |

## Not tried

We did not try the lab's lying validators, more than four validators, policies under load, a real HSM, webhooks, coded history, a full disk, or an upgrade from 0ee91255.
