# The Java outbox and the ISO 20022 gateway on books

**Problem.** The Java outbox stored every order, and scanned the wallet's debits. On top of that the gateway kept an index of payments, announced each run in the ledger, and vetoed rejections by paying itself.
Three bugs were open there (cashier-3, known-12, lastpay-1), and each earlier fix had added a rule with a hole of its own. [Books](../docs/paying-once.md) let the ledger decide, so all of that could go.

## The outbox

It follows [the shared rules](../sdk/README.md#the-outbox). Only these choices are Java's own.

| choice | why |
|---|---|
| The copy's file is the raw entries, each at a fixed place, with no checksum | The hash chain is the checksum: what does not lead to the signed head is read again. Processes that share the file write the same bytes, so it needs no lock. |
| A copy with a horizon does not store its age | The receipt of its oldest entry proves that at each start. A stored age could be mixed up with another file's. |
| It catches up in the background at 5 s, where Rust does at 2 s | A confirmed head costs f+1 signature checks of tens of milliseconds each in Java. |
| Whoever waits for one record fetches up to 256 that others want | The callers are threads that block, and there is no task to batch for them. |
| One stale payment has its whole group signed again | A caller awaits a group one by one. It would otherwise wait for one receipt after another. |

**What we got wrong.** A provider's book that was not open yet counted its customers' exchanges among its earlier debits, since those named no payer by their deadline. The shared scenarios showed that in their first run.
The gateway at first carried its folder's answers over only when it had something to sign. A run that only repeated a rejection after an accepted loss then left that to its folder alone.
We also took an old rank for a needless one. An earlier outbox did not see a plain fee of the last minute, so among earlier debits its own payment must answer before the fee.

## Aliases

A repeat that has gained or lost an id has another key. The plan was one alias for `TxId` and one for `EndToEndId`, the second with the date, and notes for the aliases of earlier payments. Counter-examples changed three parts of it.

| plan | what refuted it | built |
|---|---|---|
| The date is in the alias | A copy that is dated today, of a payment that was dated yesterday and paid today, would be paid again. That was [credits-3](bugs/credits-3-a-repeat-of-an-older-gateways-payment.md). And a memo with a UETR does not show its date, so no earlier alias could be made. | No date. `aRepeatIsNotPaidAgainIfItHasAnotherDateToo` |
| One holder for each alias | A has a UETR and a `TxId`, and B only a UETR. B comes again with only a `TxId`. Neither form of B is A's twin, so both are paid. | Numbered keys, with one holder for each kind of ids. `aRepeatIsNotPaidAgainIfAThirdPaymentHadTheAliasFirst` |
| A first run notes earlier aliases | That is a transfer for each payment ever made. It cannot be done in a wallet whose key is gone, nor for memos without ids. | The earlier debits no longer change once the book is open, so each gateway works the aliases out from them. |

We also thought of a numbered key for every payment. Then 50,000 wages with one `EndToEndId` would take turns, and each would read all before it.

The cost of leaving the date out: a bank that moves from `TxId` alone to a UETR alone gets `PDNG` for a recurring `EndToEndId` and amount, until it gives both ids.
The holder of an alias stands for later payments that left no trace, so "dated after it was paid" proves nothing. It is sound only where that id was the holder's key, since there is one such payment at most. The exception is kept for that case.

**The book must be open before the earlier debits are read.** Otherwise an old gateway can pay between the reading and the claim. The claim is then stale, the outbox signs again by itself, and nobody looks at the new debit. So a gateway first opens the book by a note, once for each wallet.

**What is weaker.** An announcement held a copy back for as long as another run might pay the first form. Now the ledger takes whichever comes first. So a late copy without a UETR can get `TM01` while the form with a UETR is being signed, and that one is then paid, as "a new UETR" always was.
The result is that of giving the two messages one after the other, which the old gateway answered in the same way.
That was a wrong answer all the same: see [books-15](bugs/books-15-a-rejected-copy-and-its-twin.md).

## Invalid transactions

The old gateway left an invalid transaction's UETR free, unless its folder or an announcement showed that a sound copy had been signed. Nothing shows that any more.

| option | verdict |
|---|---|
| Say `RJCT`, and leave the UETR free | The order of a killed run can land after that answer. |
| Wait until every earlier order has expired | A minute for each such message, and a replay of the sound copy is still paid after `RJCT`. |
| Every order claims one more key, which a note can take from it | A claim more for every payment, and the same replay. |
| Use the UETR up, as for every other rejection | Chosen. `RJCT` has one meaning, and the cost is a new UETR for the correction. |

## Other wallets

The plan asked for `other_wallets` only from a wallet without a book. But one `send --reference` opens a book, so the setting is always needed.
Searching another wallet's book does not stop a gateway that pays from it at the same moment, which announcements did. So the first key file in that setting is a group wallet, in whose book each order claims too.
A wallet that this machine has seen, and the setting lacks, stops new payments: nobody has said whether its gateway has stopped.
Nothing made gateways agree on that wallet, which was [books-16](bugs/books-16-gateways-without-a-common-book.md).

## Figures

`scripts/bench/bench-interfaces`, on four cores of a quiet machine that also ran four validators. The two builds ran in turn, three times. Each message of the gateway has one `EndToEndId` and amount throughout.

| | 5a038357 | on books |
|---|---|---|
| without an outbox, a second | 5,379, 5,792, 5,861 | 6,084, 5,242, 6,367 |
| the outbox, a second | 5,120, 4,705, 5,098 | 6,087, 5,972, 5,949 |
| its share of that, where the target is 80% | 95%, 81%, 87% | 100%, 114%, 93% |
| the outbox, µs of CPU each | 592, 605, 587 | 485, 498, 491 |
| the gateway, 50,000 payments, a second | 820, 881, 862 | 2,453, 2,428, 2,187 |
| the gateway, one payment, ms | 1,990, 2,043, 1,904 | 1,487, 1,543, 1,424 |

A share over 100% is noise. The docs of 5a038357 gave its gateway over 2,000 a second, which this run did not reproduce.

Other messages of 20,000 transactions, once each, on three busy cores: 8.0 s with a `TxId` and an `EndToEndId` of their own, and so three claims each; 6.4 s for their repeat, and 7.7 s with an empty outbox. 4,000 rejections took 4.9 s.
The worst gap was next month's payroll, whose aliases are all taken. Each transaction fetched its holders by itself, and 4,000 took 7.9 s, with no distance between the machines. A group now asks for all its holders first, which took 5.4 s.

**Size.** 2,850 lines went, and about 3,400 came. The gateway has 330 fewer, and the SDK 860 more: it verifies pages, keeps a copy, and still reads four releases' files.

## Tests that changed

The attacks stay, and these expectations moved with the design.

- Where a rival gets another form while the first is being signed, the rival now pays and the first is `PDNG`. It was the other way round. The sums are the same.
- Other names or text under a paid UETR are `PDNG`, and were `AM05`. Names no longer tell twins apart.
- A kept order that is sent after its repeat is a `duplicate_reference`. It used to be the same transfer.
- The test that kills a gateway kept it alive by a pipe in an order's place. It now blocks the gateway's report.
- One key of a policy can send a note, so such a gateway can reject. One without an account still cannot.
