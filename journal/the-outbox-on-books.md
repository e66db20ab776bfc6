# The Rust outbox on books

## The problem

The outbox decided by itself that a reference pays once. It synced each order before signing, scanned old debits, and had vetoes for rejections that only it knew.
Each fix added a rule, and the open wrong answers kept growing. It paid 1,640 to 1,970 a second, where the pipeline sent 47,600 to 59,700.

Now the ledger decides ([paying once](../docs/paying-once.md)). The client has one job that the ledger cannot check: it must not sign a head whose entries it has not all searched.
The connector and `pay-file` use the same loop, so Rust has it once. The client crate itself grew by about 1,200 lines, since it gained an index and the readers of four releases' files.

## Decisions

| question | chosen | the other option, and why not |
|---|---|---|
| What does the index keep for a key? | One entry: the first that is paid, or else the first. That is a minimum, so pages can be added in any order. | All entries. One reference that a plain client uses a million times would cost a million look-ups. |
| Which index? | Immutable sorted files with Bloom filters, and a manifest that is replaced whole. Each block has a checksum that is bound to its file and its place. | An embedded database. Commands and connectors share a folder, and `redb` takes it for one process. We did not measure one. |
| Where are told rejections kept? | In one file of their own, which is only appended to and synced. | In the copy. That is dropped just when a loss has undone them, its entries lack the transfer's id, and it would need a sync. |
| Who signs a note that carries an answer over? | The key that was given to `read_as`. | The caller's `sign`. That may ask a person or another party, and expects only its own order. It is why Java and Python had made no vetoes. |
| What if such a note fails? | Payments go on, and the folder answers for that key. | To stop. A wallet whose program has only a pass could then never pay. |
| Does a refusal still wait for its deadline? | Yes, but for `busy`. | The ledger makes the wait needless for a caller that keeps its key. But the guide had promised it, and some callers take "refused" for "failed". |

## What we had wrong

- **Equal heads do not mean equal history.** A book that is not open has only a count and a cursor for each currency. After an accepted loss, a quiet network gives the same position to another debit, and the head is the same.
  The copy would have missed that debit's key. So it names a block after its earlier debits, which must still be in the log. We found that on paper; `an_earlier_debit_that_a_loss_has_replaced_is_read_again` shows it.
- **"The first paid entry answers" changed old answers.** The first releases read no debits, and later ones missed a fee of the last minute. So real books can have a fee, and then the payment that an outbox called applied.
  An old file's answer now counts as its key's first entry, and among earlier debits an outbox's ranks first. For the first two releases that needs their files, since their payments look like fees.
- **A provider inherited its customers' keys.** The reader of earlier debits used the old test for "names only other payers", which knows no new claim. The shared scenarios found that in their first run.
- **A repeat could be the very transfer that was refused.** With a cut-off and an unchanged head it has the same bytes, and gets the old answer. The deadline now ends up to 0.1 s early, at random.

## Speed

`pay_many` paid 100,000 transfers, in turn through the pipeline and through the outbox. The client and four validators shared four cores of a busy AMD EPYC, whose load was about 30 on 32 cores. There were five runs of each, from start to exit.

| | a second | CPU of the client for each | of the pipeline, in each pair of runs |
|---|--:|--:|--:|
| the pipeline | 51,800 to 71,500 | 15 to 18 µs | |
| the outbox, as first written | 22,800 to 31,300 | 39 to 49 µs | 32 to 47% |
| with shared groups (kept) | 35,500 to 49,000 | 25 to 29 µs | 61 to 94%, median 67% |
| the same, with a task for each payment | 42,400 to 52,100 | 31 to 35 µs | 61 to 96%, median 79% |

**So the target of 80% is missed.** Two more series of the kept version had medians of 69% and 70%, and `scripts/bench/bench-interfaces` gave 59, 68 and 59%.

The search costs about 1% of the time. What was slow was submitting one by one: each transfer had its own channel, its own message to the driver, and its own open and close of `sent-ids`.
Those are now gathered for 1 ms, but a lone one goes at once. `Client::submit` gains that too. The rest is a future of 2.8 kB and about twenty allocations for each payment, on the thread that also signs.
We removed half of the allocations, and halved the payments under way. Six pairs of runs showed no gain, so that is not kept. A call that takes many orders at once is the next thing to try.

Other sizes, in one run each, at a load of over 100:

| | |
|---|--:|
| `send --reference`, with a small book | 44 to 46 ms |
| the same with a million entries, and an empty folder | 0.55 s |
| the same, with its copy of 26 MB | 39 to 54 ms |
| an empty folder, and 200,000 debits from before the book, without a credential | 17 s |
| a million payments through one outbox | 40 s |

We have not run a book of more than a million entries against validators. The index has been tested with 1.7 million.

## Beside an old program

Six loops of `send` and two of 5a038357 paid the same 120 references from one wallet, through one folder. Three of the new loops were killed within 90 ms, which ended 273 of their 360 runs.
The payee gained exactly 120 payments. Each old loop paid or repeated 29, and then exited with 6 once the book was open. That was one run, outside the repository's tests.
