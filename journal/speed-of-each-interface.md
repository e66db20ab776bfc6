# The speed of each interface

**Problem.** Three tables and two scripts timed some of the ways to pay, each in its own manner. [One table](../docs/performance.md#each-interface) now has them all.
Its machine had a load of about 120 on 32 cores. In quieter hours the connector had done 20,700 to 26,400 a second on SQLite, and the feed 365,000 to 480,000 with blocks of 3,000.
The script adds no delay, so the figures for long round trips are still those of [the connector's review](review-of-the-connector.md) and of [the gateway](iso-gateway.md).

## The worst gap: Python's outbox

It paid 115 a second on 32 threads, at 9 ms of CPU each, where `submit_many` paid 2,125. Each payment had its own file, its own syncs and its own request.
`Outbox.submit_many` links 150 orders to one file, as Java does, and counts their receipts in place of reading them back. Anything but a new order that is applied takes the old path.
It pays 1,257 to 1,531 a second, at 0.6 ms each. The two changes were not timed apart.

Rust's folder has as wide a gap, 30 times, but at 1,600 a second. We left it, since the connector is that same outbox on a database.

## PostgreSQL

We guessed at round trips. Its log of durations showed one statement with 4.4 of 7.7 s: the look-up of applied orders, which is a join. New references should cost it nothing.

| 100,000 payments | a second | µs of CPU each, with the server's |
|---|--:|--:|
| before | 16,654, 17,844, 16,125 | 143, 137, 144 |
| **subqueries in place of the join,** in turn with those | 20,280, 22,413, 17,499 | 117, 100, 128 |
| generic plans only, earlier, against 14,291 and 14,030 | 19,672, 17,568 | 120, 132 |

The statement now takes 0.4 s. Generic plans left it at 1.4 s, and would also bind the search of movements. What remains is the inserts.
A connection in steady use is no longer tested before each use. That went in at the same time, and made no difference that we could see.

## What holds cost a plain transfer

a665ef0b is the commit before holds. The other build is the next, e44bda43, with the code of 77f94f75. They ran in turn on a quiet machine of 32 cores:

    tidewater-lab bench --dir /dev/shm --validators 4 --rate 150000 --seconds 15

| | a validator's cores | median | p99 ms |
|---|---|--:|---|
| before | 4.55, 3.68, 3.63, 3.70, 3.77 | 3.70 | 90, 76, 79, 72, 76 |
| with holds | 3.53, 3.85, 3.60, 3.83, 3.68 | 3.68 | 76, 78, 77, 76, 76 |

The runs differ by more than the 2% that was allowed. But the executor, which holds changed, took 1.0 to 1.1 of the 24 µs with them, and no less without.
