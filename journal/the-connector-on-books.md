# The connector and `pay-file` on books

**The problem.** The connector decided by itself that a key is paid once: it stored each order, read every wallet's debits into SQL, and tied wallets together with markers and links.
`pay-file` guessed how a spreadsheet might respell a reference. Each fix added a rule, and ten open bugs lived in them. With [books](../docs/paying-once.md) the ledger decides, so both could shrink to keys and queues around one outbox.

## Several wallets

Every order claims its key in one group wallet's book, which replaces group keys, markers, links and the 45 s wait. A connector with one wallet takes that one, and its database remembers the choice.
We did not let a connector with several pick the first: two copies with different lists would pick differently, and pay a key twice. It refuses to start instead, also if its database names one ([books-10](bugs/books-10-two-group-wallets.md)).

A test then found two faults, books-2 and books-1.

- **A cancellation claimed only in the group wallet's book,** so `send` from the paying wallet still paid the key. It now names that wallet, and claims as its payment would.
- **A key that another wallet had just paid outside the group was paid again, and the repeat then got 409,** since the older payment ranked first. What the group has paid now stays the answer.
  The cause was that the other wallets' books get no claim, and were searched in copies up to 10 s old. We first meant only to document that, until the test showed that 5a038357 answered 409, thanks to its feed. Each call now reads those books anew, and waiting calls share one reading.

## Rejections, and an accepted loss

We first kept nothing about payments in SQL. A test showed what that lost (books-6): one copy told a rejection, the members accepted a loss, and its twin on the same database paid the key. Only the first copy's folder knew, and an idle copy made no note.
Each final no is now in the database before it is told, and every copy hands those to its outbox each second. A payment waits for that only at the start and in a new epoch. To ask the database for every payment would have put SQL back on their path.

## Carrying a database over

The tables `orders` and `other_debits` stay as they are, and are read in pages before the first payment. The outbox makes a note for each key that the group wallet's book lacks. A mark in its folder spares the next start.

- **We meant to rename the tables,** to shut out an old copy that runs on. PostgreSQL keeps an index's name, so a later `pg_restore` of an old backup would collide with it. The migration drops `cursors` and `applied` instead, which every old answer reads first. A real 5a038357 that ran on then answered 503.
- **The order matters.** A removed wallet's payment must be carried before a rejection under its key, and that before the veto which stands for it. Otherwise the first answer comes back with another id and reason. The stored sample showed this for vetoes in another wallet's book.
- **An old order of another wallet may still be under way,** and no claim in the group's book stops it. The carry-over waits for those.
- **"The first paid entry answers" was wrong for old history.** An old outbox did not see a plain fee of the last minute, so it could pay after one. Among earlier debits, one with a claim now ranks first. An old test found that.

100,000 keys, half of them another wallet's and all under a third as the group wallet, took 22 s. Payments wait meanwhile. All 100,000 repeats then gave the old answers.

## A feed that has lost a call

A restored machine is byte for byte one that was never asked, so only the ledger can remember a call that watches wallets ([known-6](bugs/known-6-restore-forgets-watched-wallets.md)).

| option | why not, or why |
|---|---|
| Numbered notes under the feed's name, found by searching a book | The name comes from the database's path. Two copies in containers would have the same, and stop each other for ever. A copy without a key could not check. |
| A random name | A machine that goes back to before its first start, or its upgrade, gets a new one and notices nothing. |
| **A note with the name, a random id and a code from a random secret, met in the log** | The feed reads the log anyway, so it stops exactly there. A note with another secret counts only if one of our wallets signed it before our secret was made. |

The call's id is stored as one more watched address. So the files that put wallets back after a restore put the call back too, with no code of their own.

We first let any call with an early enough `from` end the stop. A program that always sends `"from": 0` would end it with its next customer, and lose the others. It now takes `acknowledge`, which also answers [reading-2](bugs/reading-2-a-database-without-bookmarks.md).
A wallet that is added to `--watch` or `--key` later is noted too, or a restore would take it away in silence (books-7). A connector without a key still cannot know.
The cost is one receipt for each call, and one needless stop for a new database in the place of a running one's.

## Control totals

No rule on texts can tell `Kohi-27` after `Ianuali-27` from next month's payroll. The program that made the file knows how many payments are new, and their sum. So a new run must state both, as NACHA and pain.001 files do, and a note ties its name to its rows.
That replaced about 1,000 lines of guesses and the turns between files. Two checks on quotes stayed: we deleted one, and a file that is not valid CSV then passed a dry run. Of 67 rewritings of a sample file, as spreadsheets and editors save it, none was misread.

**`--dry-run` shows the file's count and total,** although those would pass. A refused run hides them, since whoever is refused is tempted to copy them. A dry run is asked for, and is the only way to see by how much a file differs from its source.
Hiding them would protect nobody, since any spreadsheet adds a column, and it would break programs that read the total as 5a038357's manual showed.

**What is left.** A user who copies the figures from `--dry-run` has no protection, and neither has one who pays the same respelled file under a second name with its full count.

## Speed

`scripts/bench/bench-interfaces`, three runs of each in turn, with release builds. Four validators, the client and its database shared four cores of a very busy machine, and their files were in memory.

| 100,000 payments | 5a038357, a second | µs of CPU each | books, a second | µs of CPU each |
|---|--:|--:|--:|--:|
| `pay-file` | 7,600 to 11,000 | 138 to 177 | 27,000 to 35,200 | 40 to 48 |
| connector, SQLite | 12,000 to 14,000 | 115 to 122 | 25,400 to 36,000 | 53 to 58 |
| connector, PostgreSQL | 9,900 to 13,600 | 168 to 184 | 26,300 to 32,200 | 62 to 67 |

A file of one row took 85 to 127 ms, where it took 241 to 288. One call took 16 to 20 ms, and 13 to 23 before. The connector's figures now include filing each debit of its own wallet. We did not test 60,000 a second.

**Many wallets were the worst gap.** Each payment searches every wallet's book, where the old design had one table for all. One run each, with 10,000 payments and one validator:

| wallets | first version, a second | with `Book::lacks` | and read anew for each call | one call then | 5a038357, a second |
|--:|--:|--:|--:|--:|--:|
| 2 | 16,900 | 20,000 | 20,800 | 15 ms | |
| 20 | 13,300 | 18,900 | 16,900 | 60 ms | |
| 200 | 6,400 | 12,300 | 6,900 | 450 ms | |
| 2,000 | 540 | 4,200 | 960 | 4,100 ms | 15,900, and 11 ms for one |

The first version went through the outbox's general search for each book. A loop without waits now picks the books that may have the key. The fix of books-1 then gave most of that back, since each book is one read. Its column is of a development build.
[A survey](without-a-validator.md) has since brought one call down to 40 ms. **So a connector with hundreds of wallets is far slower than before.** Only its first payment and a look-up gained: 5 s and 4 s, where they took 69 s and 20 s. One call that gives the signed heads of many books would close most of the gap. Until then, such a bank can split its wallets among connectors, which a group wallet makes safe.
