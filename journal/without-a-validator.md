# A connector for a bank without a validator

**The problem.** With only its own keys, the connector exited: its feed read the whole log, which takes a member's pass. Any credential opened every wallet.
A group of 2,000 wallets also took [4 s for each call](bugs/groups-1-a-read-for-each-wallet.md). Both need the same thing: the state of many wallets at one height, for the price of one confirmed read.

## The choices

| part | what we built | why |
|---|---|---|
| Many wallets | A *survey*: f+1 validators sign one digest of all summaries, and any one gives the summaries. | A call then costs two or three round trips, and reads only what has changed. |
| Their passes | A validator checks a list once, and keeps it under a random name. It judges the keys and the expiry at each call. | A thousand passes are 300 kB, and far dearer to check than the read. |
| The feed | It tries the log, and on a denial reads the statements of the accounts that have moved. It files the same rows. | No new table, and one database serves both ways. |
| Bookmarks | A public call gives the signed results of the block that holds a position. | A feed must notice a loss without reading the log. The results name no wallet. |
| A backlog | It is cut by position into stretches of about 32,768 records. | Statements are read backwards, and count only when complete. |
| Watch notes | The feed also reads the unpaid entries of its own books. | Otherwise a restored machine would miss a wallet's credits again, as in books-7. |
| Sponsors | Credentials that list wallets share one quota, by the code that strangers use. | 500 ordinary credentials would reserve hundreds of GB. |
| Look-ups | A paid key is answered from the book's copy and the feed's row. One shared call shows that the log still has the feed's bookmark. | However many ask, one such call is under way. |

We weighed these, and built none:

- **A digest that needs no pass.** Anybody could then see when a wallet moves.
- **Filing a backlog backwards, beyond the cursor.** It needs no stretches. But a loss could leave void rows there, and a kill would lose all progress.
- **Going on without a wallet that it cannot read.** A copy with fewer keys would move a shared cursor past that wallet's credits. So it stops until `--unwatch`.

## What we got wrong

- **Look-ups first asked no validator,** and trusted a copy of up to 10 s. An old test showed "applied" for a payment that a loss had just undone.
- **A long list never got its name.** Its check put a stranger in debt, the read after it was refused, and the client sent the list again. All tests had loopback's limits, and only the benchmark showed it.
- **With a sponsor's token the feed never began.** The log's follower assumed that any token opens the log. The benchmark found that too.
- **A recent backlog took quadratic time.** A validator can begin a statement at an old block only if that is in its archive, so each stretch read all later records again. The follower now remembers every 1,024th that it passes.
  With that, and without a needless recheck of a new database, a sponsored backlog went from 4,500 to 8,800 a second. We did not time the two apart. Such a backlog is still read twice.

## Speed

`scripts/bench/bench-own-wallets`, with release builds. Four validators and the connector shared three cores of a machine whose load was 108 to 262. There are only one or two runs of each, so these are rough lower bounds.
The feed ran beside the payments. A stranger has its real limits.

| wallets, access | payments | one call, ms | paid a second | the feed ended later by, s | backlog a second |
|---|--:|--:|--:|--:|--:|
| 2, sponsored | 100,000 | 22 to 25 | 12,300 to 12,700 | 1.2 to 1.7 | 8,800 |
| 2, stranger | 100,000 | 21 to 22 | 4,500 to 5,700 | 1.2 to 3.2 | 2,800 |
| 2,000, sponsored | 50,000 | 355 | 1,240 | 6.2 | 800, before the last fix |
| 2,000, a member's pass | 10,000 | 39 to 40 | 3,000 to 3,300 | 0 | 31,800 to 40,600 |

- **5,000 a second holds with a sponsor and few wallets.** A stranger is at that line, and reads a recent backlog more slowly than that.
- **2,000 wallets are still slow.** One call fell from 4 s to 40 ms, but 5a038357 took 11 ms and paid 15,900 a second. Each changed book and each moved account is a call of its own. A stranger with so many falls behind.
  [One call for many](connector-volumes.md) has since mended that.
- A look-up of a paid key took 1 ms, and 9 ms in dbb4da46. 10,000 in one call took 230 to 340 ms, and all balances 7 to 20 ms.
- `statement --csv` took 33 to 36 MB for about 67,000 rows. dbb4da46 took 270 MB for 100,000.
- Not measured: 500 sponsored connections at one validator, and the signatures of 2,000 busy connectors. Each asks f+1 validators up to four times a second, which could take each validator two cores.

## Left out

- **A hold's payee and resolver are not told of it.** It is on no statement of theirs, so a bank without a validator would need a new index in the ledger.
- **`--keep` prunes movements, and no keys.** The books' copies and the table `told` still grow.
- **A look-up of a rejected or unknown key** still confirms the book's head, since a plain transfer may pay that key at any moment.
- The survey is in gRPC and Rust only. Statements stream only as CSV, and not with `--proof`.
