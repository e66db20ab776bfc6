# Trying to break books

[Books](books.md) replaced every client's own guard against paying twice. An independent review then read the code, and attacked real processes for an hour.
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
- (b) 15 keys that b1e7e849 had called rejected were paid later. The programs that told them did not share their store with all the others. The ledger never had those rejections, which is [a stated limit](../docs/spec/promises.md#p3-at-most-once). The SQLite connector did not start after that upgrade, since we had left out `--trust-wal`.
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
| Java's `rivalsDoNotBothPayAnyTwoFormsOfOnePayment` | **Weaker.** It forbade `RJCT` for a form of a payment in flight, and now expects it: the second limit above. |
| Java's other changes | As strict. Where two race, the other one now wins, and the sum is checked. |

## The second attack

A second independent review began with what the first had not tried, and then attacked each fix.

**No wallet paid a key twice. Four more ways led to a false final "no", and all four are mended.** The hour after the last fix is not complete: storms ran for about 40 minutes on builds that had every fix.

The same storms then ran for 35 minutes more on one of those builds, started by an author of the fixes. Five of them gave 132,856 answers, and none was wrong.
Two more fixes came after that build, and no storm has run on them: a gateway's repeat that has lost an id, and [elected-1](bugs/elected-1-an-election-on-an-undone-branch.md).

### What was new in the storms

- The lab's liars on real processes: 15 kinds, at one of four validators or two of seven. Also its full disks, slow disks and wrong clocks.
- A wallet with a policy of two among three keys, which changed under load. It paid, held and settled with any approvers, also through drafts.
- Keys in SoftHSM, behind a script that failed, waited or gave rubbish. Later that script stayed running.
- A Rust outbox in a process of its own, a webhook that failed one call in seven, and coded history.
- Clients whose disks were full, and whose clocks were wrong by 3 s to two days.
- Accepted losses under load. Each rejection or cancellation had to hold through them, and from 44a200a4 on each conflict too.
- Private reads, and connectors without a validator. Proxies also lied in surveys.

Up to four networks shared three cores of a busy machine. So the rates were low, about 40 answers a second in each.

| builds | storms | of them | answers | keys paid | wrong |
|---|--:|---|--:|--:|---|
| before the fix of books-14 | 5 | 2 with liars; 5 losses; an upgrade from 0ee91255, and one from 5a038357 | 43,997 | 20,005 | none (e) |
| between the fixes | 5 | 1 with liars; 17 losses; an upgrade from 0ee91255 | 77,796 | 29,560 | conflict-1, four times, before its fix; (f) |
| with every fix | 9 | 4 with liars; 10 losses; an upgrade from 0ee91255, and three from 5a038357 | 124,324 | 50,456 | none (g) |

- (e) One reader of a feed kept void movements. We put that down to a race among our own readers, and it did not come again once they took turns.
- (f) A connector went on asking for a rewind for some seconds after it was made. Our receiver took its movements back a second time, and so lacked four. The second rewind is refused, so take movements back only once.
- (g) One false alarm: our judge took an old connector's `no_hold` for a used key.

Ten more storms gave four gateways every form of the same debts: with and without each id, late, invalid, and under other names. They had 14,150 answers, 33 losses, wrong `other_wallets`, and 14 jumps of the ledger's time past a notice.
One found the fourth fault below. The three on builds with every fix, with 4,000 answers, found nothing.

### The faults

| name | what happened | found by |
|---|---|---|
| [conflict-1](bugs/conflict-1-a-conflict-that-a-loss-undid.md) | An order that had heard "conflict" was paid after a loss. | reading |
| its remainder | `hold` finds a conflict over `--expires-in` outside the outbox, and did not keep it. | reading the fix |
| [twins-1](bugs/twins-1-rejections-of-paid-debts.md) | The gateway rejected invalid copies of paid debts, in four forms. | reading the fix of books-15 |
| its second half | A loss between a rejection and its marks let the twin be paid. | a storm |
| a false sentence | `submit` said "another transfer has paid this reference" of a cancelled one. Its exit code was right. | a storm's output |

Each had a script that failed before its fix. All but the last were run again afterwards, and held. The storms showed the new sentence.

These held too:

- A loss that undid a handover and left out a member who had it, under four running programs.
- One member that accepted a loss without need.
- Seizures: repeats, a race of six, a cancellation, and the seized wallet's own payment under the same reference.
- A feed without a validator that had 140,000 credits to catch up with, through three kills and a handover.

**A stated answer that can mislead.** A repeat of a paid transaction gets `RJCT` with `AM05` if its `EndToEndId` has become `NOTPROVIDED`, or if it has no UETR and has gained a date. It is `PDNG` since ([twins-1](bugs/twins-1-rejections-of-paid-debts.md)).

### The connector in operation

| trial | result |
|---|---|
| A failover that loses commits, with a silent old primary; a read-only database; a frozen twin | All 1,744 payments reached the feed and the webhook. The lost watch was put back. |
| Four settings of a pooler in transaction or statement mode | Each was refused at the start. |
| 600 dead callers of five kinds, with 512 open files | Payments went on. Those that sent 300 calls each and read nothing held one up for 8 s. |
| PgBouncer with 2 or 4 sessions | The connector used up its 100 client connections. |
| A start behind PgBouncer while PostgreSQL is down | It exited. |
| A signer that hangs, and callers that wait 10 s | No metric showed a failure. |
| PgBouncer is reloaded in transaction mode | **The connector aborts. That is still open.** |

The three before the last have been mended since, and we did not run them again. SIGTERM also cuts the calls that are open, and `/ready` can point to a `/v1/status` that says 200.

### The tests that changed

We read each change, and ran none of these tests.

| tests | verdict |
|---|---|
| `rivalsDoNotBothPayAnyTwoFormsOfOnePayment` | As strict as at 5a038357 again: one side's six forms are all `PDNG`, and the sum is exact. |
| `whatWasRejectedIsPaidOnlyWithAnIdThatReplacesOneOfItsOwn` | Stricter than the test that it replaces. |
| Two cases of `GatewayTest`, which now expect `PDNG` for invalid copies | As strict about money, and none may be `ACSC`. A sound conflict must still be `RJCT`. |
| `ask` in the node's tests, which takes unwitnessed handovers | As strict. Only two tests read handovers through it, each from a lone member. Those that expect 503 use plain HTTP. |
| `b5_an_amendment_that_shortens_the_window_ends_no_key_before_an_earlier_head`, and the book after a loss | As strict. They bind the same heads to the new epoch, and keep their assertions. |

## Not tried

Neither attack tried a hardware HSM, more than seven validators, or a wide-area network. The second did not try returns, exchanges or a horizon under load, nor `--drop-incomplete`. Its gateway of 0ee91255 only rejected, since that pays nothing but exchanges.
It did not try sponsors' credentials, `--keep` or the treasurer's calls, which came at its end. Its Rust outbox stayed at fd326973, while the command and the connector were the newest.
