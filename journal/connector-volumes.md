# The connector's volumes: the largest bank, and 2,000 wallets

**The targets.** The largest bank sends 40,000 and receives 60,000 a second, on eight cores and in 2 GB, while it prunes. It has stored a credit 0.5 s after the payer's answer.
A bank without a validator pays and follows 5,000 a second.

All figures in tables are from one machine of 32 cores, with four validators on it. The builds ran in turn. Its host was busy during the first round, which is the worst in each cell.

## The largest bank

`scripts/bench/bench-big-bank`, on SQLite, with a reader that takes every movement. Both builds sent and received all that was offered. The feed was the limit.

| 8 s, without pruning | b23c384e | 41c58ced |
|---|--:|--:|
| filed a second, of 100,000 | 24,900, 35,700, 33,000 | 60,000, 96,300, 96,800 |
| a credit is stored, p99, s | 24.0, 14.4, 16.3 | 5.4, 0.60, 0.46 |
| µs of CPU a movement | 90, 73, 77 | 61, 51, 50 |
| memory, MB | 578, 450, 422 | 533, 456, 430 |

| 22 s with `--keep 6s`, once each | filed a second | stored, p50 and p99, s |
|--:|--:|--:|
| 100,000 offered, in the first round | 64,700 | 8.2, 11.9 |
| 80,000 | 75,900 | 0.25, 1.9 |
| 60,000 | 59,500 | 0.15, 0.91 |

**So it misses the target while it prunes,** and meets it without pruning only in a short run. 6,000 open calls now take 240 MB. We did not time PostgreSQL at these rates, nor a database larger than memory.

**The limit** is SQLite's one writer. A row is in four trees, and takes about 5 µs to insert and as long to delete. That allows 93,000 a second with pruning, before the feed's own work between two statements.
References are random, so each row used to change a page of its own. These are µs of CPU for each row, with a million kept and 8,192 in a transaction, by SQLite alone:

| index | to insert | to delete |
|---|--:|--:|
| by reference | 17.2 | 12.1 |
| by span and reference, 65,536 rows to a span | 8.5 | 5.9 |
| the same, with a statement that cannot fail halfway | 5.3 | 5.4 |
| that with 262,144 rows to a span | 7.9 | 8.3 |

A search by reference now looks into each span: 5 to 10 ms for 1,000, which is 65 million movements.
The other changes went in together, and were not timed apart. Rows are encoded on all cores, where that took about 11 µs of the writer's turn. Pages pass the stored JSON on, and come from the database as one row. Pruning and the copying of the write-ahead log run beside the feed.

**To go further,** a row must hold many movements, so that pruning deletes few rows. We did not build that: filing again, rechecks and every search would change, and old rows would need a second reader.
One webhook also cannot carry this rate, since it takes 1,000 movements for each round trip.

## 2,000 wallets

`scripts/bench/bench-own-wallets`, with a sponsor's credential and 10,000 payments.

| a second | b23c384e | 41c58ced |
|---|--:|--:|
| paid, with the feed beside it | 2,850, 3,890, 3,270 | 7,340, 9,910, 10,970 |
| a backlog, with the connector's start | 3,650, 4,060, 4,500 | 5,490, 6,850, 5,610 |

On four crowded cores that also ran the validators, 100,000 payments went at 4,270, and their backlog at 6,200. A stranger paid and followed 3,650 there, and read a backlog at 2,380.

- **`GetPages`** reads many statements or books in one call. Each account that had moved took its own, eight at a time, which is 80 accounts a second at a round trip of 0.1 s.
- **A backlog needs no signatures on the way.** Each stretch used to confirm two balances for each account. The follower now proves all positions once, against the survey, and then reads them again in order.
  We weighed a survey at an old height instead. It would read a backlog only once, but each of f+1 validators would need a hint and a read of its disk for every account and stretch.
- **One Bloom filter** covers all the other wallets' books. Asking each took half of the connector's time, and grew with their runs: on those four cores, 20,000 payments went at 770 a second before it.

A follower that starts in the middle of the log still confirms one balance for each account that has moved since. Among 100 validators that is 34 signatures each, and we have not timed it.

## What we got wrong

- We moved the reading of the books behind that of the statements. A book can be read from a height for only a few seconds, so a long backlog failed for ever. Only the benchmark was long enough to show it.
- Eight calls for pages cost more than a stranger may pay in advance. One refusal ended the whole reading, and the next began anew. It now makes two at once, and keeps what it has.
- PostgreSQL made a join of the search among spans, and kept a plan that read every movement. The check for misfiled holds had done the same at every page since 5a038357: 1 s for a million movements, until the next `ANALYZE`.
