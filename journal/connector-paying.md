# Paying through the connector, and from a file

## The problem

Every crash-safe way to pay was slow: 2,540 a second through Rust's outbox, and 110 through the Python example. Each order was a file with its own syncs.
A second limit lay behind that one. An outbox reads its wallet's debits before it signs, 100 to a round trip, so it could never pay faster than it reads back.

## Options

| for | option | verdict |
|---|---|---|
| the rules | A second engine that works on batches | Not built. It would save a task for each payment, and hold a second copy of the rules by which a reference pays once. |
| | **One outbox, with its storage as a trait** | Chosen. A payment is a task, and the storage gathers the waiting orders into one commit. |
| reading back | Trust the database | A restored one would pay twice. |
| | Take the feed's position as the reading | `pay-file` has no member's pass, and a lagging feed would stop payments. |
| | **Count the receipts** | Chosen. If the outbox has seen as many distinct debits as the signed count has grown by, it has them all. The feed adds those of other copies. Otherwise the statement is read as before. |
| a hold's movements | More numbers for each position | A settlement has up to 24 movements, and a position 16 numbers. New numbers would break every reader's cursor. |
| | **One row for each party** | Chosen. There are at most 16. |
| a customer's number | A longer address | Every SDK would have to parse it. |
| | **`ADDRESS:NUMBER`, carried in the memo** | Chosen. The price is that the checksum does not cover the number. |

## What each change gave

The client had two cores of a machine with a load of about 100, shared with the script that drove it. These are 100,000 payments with random references, on SQLite.

| | before | after |
|---|--:|--:|
| Notes of applied orders keyed by id and not synced, and smaller channels: payments a second | 15,854, 15,024, 16,465 | 18,080, 16,366, 17,693 |
| The same, µs of CPU each | 76, 83, 80 | 75, 84, 71 |

Those went in together, and were not timed apart. The profile is flat: signing takes a tenth, SQLite a quarter, and the kernel and the allocator much of the rest.

The feed now verifies ahead of the database, files all waiting pages in one transaction, and checks a block's paths together. With a million watched wallets, 1% of the records filed and blocks
of about 3,000, it read 480,000, 365,000 and 385,000 records a second on those two cores. Records had no memos. With the small blocks of a local network it reads 160,000, since each costs a signature check.
When it files nearly every record, it read 58,000, once, counting its start. Watching the million took 17 s, and loading them at a start 2 to 3 s.

A file of 100,000 rows that was killed after 60,000 took 7.6 s more. Running the finished file again took 4.0 s, and 18.7 s with the outbox lost. Over long round trips, that last case takes a thousand of them.

Of 67 variants of a small file, 47 gave the same total, and the rest were refused with the cause. None was misread.

## What we guessed wrong

- PostgreSQL did 18,668 a second in its first run, then 7,116 and 5,452, and one payment took 133 ms. It was reading whole tables to find a few keys. The connection now forbids such plans. On a quiet machine a second run still falls, from 24,185 to 18,697.
- We called an outside signer for 16 orders at once. SoftHSM lost its token in 3 of those calls. A wallet's signer now gets one order at a time, which also means that a wrong PIN is not tried 16 times.
- We waited for receipts until none had come for 250 ms, and then read the statement. One gap would have cost hundreds of round trips. Now the two race.
- A settlement claims no reference. Repeated after the database is lost, it is rejected with `no_hold`, although it has paid. The connector looks for the hold's ending before it says so.

## Limits

[The review](review-of-the-connector.md) has since lifted both.

A file of 100,000 rows misses its 15 s when every round trip takes 0.8 s: 16.4, 16.5 and 16.7 s. At 0.5 s it took 11.6 s, once. The likely cause is the validator's HTTP/2 window of 2 MiB,
through which 22 MB of orders need eleven round trips. We did not try a larger one, or several streams.

The references of 35 days are in memory, at about 100 bytes each. That suits a million payments a day, and not 20,000 a second all day. Nothing is deleted from `orders`.
